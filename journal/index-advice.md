# Statement statistics and index advice

**Problem.** Nothing showed which statement needs an index, or whether a build had helped. Two requirements conflict: no literal may be kept, and the real planner must
confirm each proposal. This planner has no histograms; it chooses a key from the values, each time a statement runs ([key-choice](key-choice.md)).

All figures are measured, in single runs unless stated, with three stores on a 32-core Xeon that other work kept at a load of 30 to 70. Row counts are reliable; times are rough.

## When to ask the planner

| Option | Outcome |
|---|---|
| Keep one example per shape, and explain it later | Not built: it keeps literals. |
| Plan the shape later, with values from a sample of the table | Not built: a sample yields the common value, and `status = 'pending'` needs its index because it is rare. |
| Plan again directly after an execution, and keep only column names | Built. It is called a *trial*. |

A filter counts how many rows each conjunct tests and passes. A trial derives keys from the restrictions that `accesspath` finds, gives each the number of rows that its conjuncts passed,
and calls the planner's own cost comparison. For a join column it applies the rule by which lookups give way to a hash table. It also repeats the search for the join order with the key assumed,
because an unindexed child table tends to be placed first, where no filter mentions the join column. A shape has four trials and then one per second; a gateway has 20 per second.

With the thresholds and the rate limits removed, so that every statement had a trial and a panic in one failed it, `test/differential` still passed.

Known errors of the estimate:

- A block scan reports only its total. If some conjunct is outside the key, the key's selectivity comes from the first 1,280 rows.
- A trial considers one table reference and one key, so two indexes that help only together are found one at a time, or not at all.
- A hot row's forwarded retry counts as an execution on its sender, without the rows that the home gateway examined.

## Counting

An entry belongs to a shape, an account, a database and the keys read. That gives a build's before and after with no snapshot and no stored state; the price is that a restart loses them.
Entries are in a fixed table of 256 sets of 16 atomic pointers, so a known shape takes no lock. The digest is computed by `Parse`, which cached and prepared statements skip.
Gateways serve their entries as JSON on the HTTP port. The previous release answers 404, which becomes a warning, so there is no feature gate.

Share of the gateway's CPU under `executionMeter` and `computeDigest`, from 10 s of `/debug/pprof/profile` under `sysbench --threads=16 --table-size=100000` on 10 cores.
The stores' CPU is not in the denominator, and the filters' increments are not in the numerator. A share of 0.5% is 8 samples.

| Traffic | Share |
|---|---|
| `oltp_point_select`, prepared | 0.5% |
| The same with `--db-ps-mode=disable` | 0.5% |
| `oltp_read_write` | 0.8% |
| A scan of 251 rows, which is eligible for trials | 0.6% |
| A point read that is parsed every time | 1.7% |
| A new shape in almost every statement, by a varying alias | 3.3%, above the target of 2% |

`BenchmarkExecution` has 37 allocations for a select and 83 for an update, before and after. It has no network, and its select took 11.6, 12.8 and 14.5 µs before and 13.9, 13.9 and 14.9 µs after, alternately.
The largest difference, 2.3 µs, is 1.5% of the 152 µs that a gateway spent per point select above.
After 102,356 evictions, the point select's count still equalled sysbench's own, 313,542, and reading all 4,096 rows took 0.6 s.

## Workloads that the advisor was not written for

The advisor of 395e4dfe was committed before any of these ran. `test/advice/run.sh bin/rangefill /tmp/advice WORKLOAD` repeats them. `django` calls Django's own applications on 20,000 rows per table.

| Workload | Dropped | Proposed at the first attempt | With its indexes, without, with the advice |
|---|---|---|---|
| `tpcc` (go-tpc) | `idx_customer`, `idx_order` | `(c_w_id, c_d_id, c_last, c_first)`, `(o_w_id, o_d_id, o_c_id, o_id)` | 1,919, 666 and 1,528 tpmC |
| `sysbench` | `k_1` | `(k)` | 603, 4 and 569 `select_random_points` per second |
| `django` | Three indexes | `(username)`, `(expire_date)`, `(url)` | 4.9, 13.0 and 4.7 s |

None of the three got a proposal with its own indexes, or after the advice. The unused ones were TPC-C's two on `history`, and Django's on `cache.expires` and `old_path`.

## Failures

- **The script dropped the index that it had just proposed**, because nothing had read it yet. An index that serves a recorded candidate is no longer unused, and the `DROP` of any unused index is a comment until the period reaches `--unused-for`.
- **Advice made a query three times slower.** For the 22 queries of CH-benCHmark (`ch`), it proposed four indexes. With `item (i_data)` and `stock (s_i_id)`, query 20 examined 300,000 rows instead of 500,000, and took 3.9 to 4.3 s instead of 1.1 to 1.7 s (three runs each).
  The fault was the executor's: each outer row derived a path from an `IN` list of 97 values, and a path without a span cost nothing, so the hash table came late. Each run now costs at least one row, and the query takes 1.0 s.
  Fewer rows do not imply less time, which is why a build's page shows both.
- **CH-benCHmark did not get its dropped `idx_order` back.** The four queries that had read it examined only 2% to 10% more rows without it.
- **Advice varies between runs.** One of two loads of CH-benCHmark also got `order_line (ol_i_id, ol_supply_w_id, ol_delivery_d)`. The cause was not examined.
- **The write cost includes the load.** It is a mean since the gateways started, so sysbench's 200,000 initial rows made it 6,472 entries per second. A recent window was not built.
