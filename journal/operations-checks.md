# Checks of the operator's workflow

Run from a clean clone of commit 43c3b3d, on 6 cores of a shared 32-core host, with the default local
cluster (3 stores, 2 workers) and the index `(customer_id, created_at)`.

## ETA

The target is an error of at most 20% from 25% progress on. **It is missed.** `job list --json` was
sampled two to three times a second, and compared with the time at which `CREATE INDEX` returned.

| Build | Duration (s) | Samples within 20% | Median absolute error | Errors up to 90% progress |
|---|---|---|---|---|
| 10 million rows, limit of 500,000 rows/s | 40.4 | 75 of 83 | 4% | 0 to +137% |
| 65 million rows, no limit | 7.1 | 7 of 10 | 11% | -53 to +46% |
| The same | 6.3 | 5 of 10 | 19% | -24 to +44% |
| The same | 7.6 | 5 of 11 | 20% | -25 to +37% |

- The largest errors before the end occur around the change from scan to ingest. With the limit, the
  ETA was 44.6 s there, against 18.8 s. An earlier run, at 5d0482f, had no such sample: all 74 up to 90%
  progress were within 14%.
- Beyond 90% progress an error of a fraction of a second already exceeds 20%.
- A build without a limit that lasts minutes was not measured.

## Size estimates

The target is 25%. The index size meets it, and **the temporary space misses it**, by overestimating.
The real index size is the sum from `range list`, and the real temporary space is the peak size of all
run files.

| Rows | Index, estimated and real (MB) | Temporary, estimated and real (MB) | Duration, estimated and real (s) |
|---|---|---|---|
| 10 million, with the limit | 64.7, 58.9 (+10%) | 144, 115 (+26%) | 40.2, 40.4 |
| 65 million, three runs | 453 to 455, 404 (+12%) | 1,020, 806 to 815 (+25 to +26%) | 6.4, 6.3 to 7.6 |

Seven earlier builds of 10 and 70 million rows, at 5d0482f, overestimated the temporary space by 19 to 28%.
[build-sizing.md](build-sizing.md) describes both models.

## Other checks

| Check | Result |
|---|---|
| The README's flow outside the checkout, with the binaries of `make build` and of `go install` | Both verify 10 million entries. The installed binary reports its version as `(devel)`. |
| The `mariadb` 10.11 client creates a table, inserts, builds an index and queries | The plan uses the index, and the rows are right. |
| Pause, resume, cancel and `SET GLOBAL` by two accounts without `SUPER` | All 8 statements fail with error 1044 or 1227, and the job keeps running. With `SUPER` they succeed. |
| The commands of `operations.md` and `import.md`, and the first example of `sql.md`, with another `--dir` | All succeed. Those of `deployment.md` and `scale.md` need several machines and were not part of this check. |
| `TestRollingRestartWaitsForNoLease`, `TestBuildSurvivesTheLossOfAZone`, `TestCredentialsAreRequired`, `TestDashboardInBrowser` | Pass. |
