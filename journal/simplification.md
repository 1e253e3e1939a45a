# Simplification and first use

One-phase commit, frames, hot-row forwarding, the Raft WAL and the default collation added about 10,000 lines of
hand-written Go and removed 3,000. A model that wrote none of them then reviewed the tree, from ce42fe8.
It read most of the new files outside the build's data path, and searched the whole tree with tools.

## Searches

| Search | Found |
|---|---|
| `deadcode -test -tags gms_pure_go,faultinject ./...` | Nothing. Without `-test`: `block.Project` and test support. |
| Fields that no product code reads, or none writes, by `go/types` | The options and fields below, which `deadcode` and the linter's `unused` both miss |
| Runs of 6 equal or same-shape lines | Imports, metric declarations, and the operand evaluation below |
| Functions of the same name in two packages | Two quorum functions, written too differently for the line search |
| Identifiers, flags, files and commits that comments and docs name | A missing journal entry |

## Changed

| Problem | Change |
|---|---|
| `sqlexec` held both sessions and the corrections of the SQL engine's plans. | The corrections are package `sqlplan` (8468c35). They used one function of the rest. |
| The scheduler and the replicas each counted a joint quorum. | `RangeDescriptor.HasQuorum` |
| Three operators evaluated their operands alike, and the file store repeated `SyncDirectory`. | One function each |
| Never set or never read: `ScanOptions.IsLeaderOnly`, `IngestRequest.job_id`, `admin.Client.KV`, three fields of `churn.Operation`, `block.Project` | Removed |
| Names that outlived their design: `grpcTransport`, `eventQueue.putItems` | Renamed |
| Tests that need MariaDB or Chromium were skipped without a word. | `.ci/run` fails without them, and `make test` lists what it skipped. |
| With 7 GB free, a load failed with `disk_full` and two numbers. | The message and the docs name the reserve. |

## Left

| Candidate | Why it stays |
|---|---|
| `concurrency.Group`, `Condition`, `Backoff` and the worker's semaphore resemble `x/sync`. | The simulation needs every wait to go through the injected runtime. |
| Raw socket calls, the decoder of `KVResponse`, and own sort, `GROUP BY` and process list | They replace a library for a measured gain or a defect: [go-runtime](go-runtime.md), [statement-speed](statement-speed.md). |
| `rangeadmin` has a retry loop beside `kvclient`'s. | Some of its operations must fail on a new epoch, where a data request follows it. |
| `test/history` repeats small functions of the product. | The checker is meant to be independent. |
| `store/replica` is one package of 30 files, and `sqltable` also holds analyzer rules. | Both share unexported state throughout. A split would export it. |

## First use

On a clean clone, the README's commands and every shell block of `docs/operations.md` worked as written, as did a new
schema with a composite text key, `DECIMAL`, `ENUM` and accented names. Of 80 variants of its CSV file (other delimiters,
encodings, date and number spellings, titles, damaged cells), 55 gave the same rows, 19 were rejected with their cause,
and 6 held other values, which were stored as written. None was misread.

On 2 cores of a 32-core AMD EPYC virtual machine whose other cores were busy, one run each:

| Command | Commit | Result |
|---|---|---|
| `.ci/run`, with empty build and lint caches and downloaded modules | 73facf4 | Passed in 19 min 37 s: lint 6 min, unit tests 6 min, process tests 7 min, `make demo` 35 s |
| `make test-process` | a4c25bc | Passed in 7 min 27 s |

A later `make test`, at c2d707e, failed in `TestLeaderRefusesWritesBeyondItsBacklog` with `not_leader`. At the tests' 10 ms tick,
followers replace a leader that is silent for 150 ms, and under the race detector its burst of 3,072 proposals took up to 310 ms.
Eight copies on 2 cores failed 27 of 40 runs. At the default tick, with the same assertions, none of 40 failed.
