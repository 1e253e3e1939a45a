# Wrong figures of `index estimate`

Found by the independent testers of builds and of checkpoints.

| Reproduction | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| `index_estimate_size_error` | Half the built size for `(day, customer_id)`, and four times for `created_at` | The model extrapolates from a sample that it takes for uniform. A sample comes from few blocks, which matters if the key follows the primary key. | Where a trial run is nearly a section of the index, its own bytes per entry count. | `TestEstimateOfAKeyThatAscendsWithThePrimaryKey` |
| The same | 1.7 times for a skewed city name | The frequent values of a trial run were encoded together, so most blocks mixed several. | Each value is encoded alone. | Measured only |
| `estimate_ignores_run_copies` | Half the temporary space | The command did not know the workers' settings. | A worker's registration has them. | `TestEstimateUsesTheRunCopyCountOfTheWorkers` |
| `long_build_keeps_one_run_copy` | 15.7 s for a build of 0.4 s | The disk time counted all columns. | It counts the indexed ones. | `TestEstimatedDurationExcludesUnindexedColumns` |

Estimated divided by built size, measured once for 17 keys on 3 million rows: 0.62 to 4.10 before, and 0.78 to 1.22 after.
The 0.78 is an index of 0.12 bytes per row, which had 1.11: encoding a value alone omits its first block's header.
