# Checks of the operator's workflow

All figures are measured, with the default local cluster (3 stores, 2 workers) and the index
`(customer_id, created_at)`. [build-sizing.md](build-sizing.md) describes the models.

## ETA

The target is an error of at most 20% from 25% progress on. On an 8-core AMD EPYC virtual machine,
`job list --json` was sampled about every 0.6 s and compared with the time at which `CREATE INDEX`
returned. `taskset` confined each cluster, so that a build takes over 30 s. Paced builds ran under
`workload run --rate 600`.

| Build | Cores | Duration (s) | Samples within 20% | Errors up to 90% progress |
|---|---|---|---|---|
| 140 million rows, no limit | 2 | 39.8 | 38 of 40 | -3 to +18% |
| 120 million rows, paced | 4 | 60.6 | 66 of 66 | -17 to +19% |
| 50 million rows, text keys | 2 | 37.1 | **2 of 33** | +17 to +66% |
| *With the ingest predicted as 0.7 times the scan:* | | | | |
| 10 million rows, limit of 500,000 rows/s | 4 | 40.4 | 48 of 49 | -3 to +8% |
| 160 million rows, no limit, twice | 2 | 46.0, 37.1 | 44 of 48, 40 of 42 | -14 to +23%, -10 to 0% |
| 120 million rows, paced, twice | 4 | 46.6, 51.4 | **37 of 53, 16 of 67** | -26 to +35%, -50 to +4% |
| 50 million rows, text keys | 2 | 34.4 | **9 of 34** | +6 to +99% |

The first three rows are of the model with the factor 1.25, with one run each; the unpaced two ran at the same time on
different cores. Under a binding row limit both predictions give the same result.

The current model, in runs made after its constants were chosen; one each, unpaced, sampled every 0.5 s:

| Build | Cores | Duration (s) | Errors from 25% to 90% progress |
|---|---|---|---|
| 140 million rows, text keys | 4 | 27.3 | -19 to -2% |
| 90 million rows, text keys | 2 | 32.4 | -19 to +6% |
| 50 million rows, UUID keys | 2 | 21.8 | -20 to -4% |
| 40 million rows, text keys, `(amount_cents, customer_id)` | 2 | 21.6 | **-31** to +1% |

Two earlier runs had durable runs, for which the constants were already final: -18 to +25% for 90 million text keys, and -9 to +11% for 140 million integers.

- **An index that compresses badly misses the target** during the scan.
- **A paced build can miss it.** Its rate follows the foreground and drifted by 30% within one phase. The
  current model has not been measured under pacing.
- In the last second or two, an error of 0.2 s already exceeds 20%.

## Size estimates

The target is 25%, and is met. The real index size is the sum from `range list`, and the real temporary
space is the peak size of all run files. Sizes are estimated / real, in MB.

| Keys | Rows | Index | Temporary |
|---|---|---|---|
| Integer | 10 million | 55 / 51 (+8%) | 106 / 106 |
| Integer | 160 million | 935 / 862 (+8%) | 1,772 / 1,770 |
| Text | 10 million | 51 / 60 (-15%) | 218 / 218 |
| Text | 50 million, twice | 302 and 300 / 311 (-4%) | 1,237 / 1,356 (-9%), 1,235 / 1,271 |
| UUID | 10 million | 174 / 210 (-17%) | 554 / 557 |

The estimated duration has no target. It was exact under a row limit, and up to four times too short on
these confined clusters, whose workers report more slots than they have cores.

## The dashboard at full size

The data source is a fake, since 387 nodes with 400,000 ranges do not fit on one host: `makeLargeView` in
`internal/operator/dashboard` passes 16,384 subtasks, 720 claims and 600 samples through the real view code.
In Chromium the response has 302 KB and the page 4,300 elements. A refresh takes about 0.11 s, and keeps
the scroll position. Three defects were found and fixed: two workers' claims filled their panel, the owner
and the stores that slow a build were out of view, and each refresh cleared selected text.

## Documented commands

The blocks were extracted from the pages and run line by line, in a network namespace whose loopback
interface had the addresses 10.0.0.1 to 10.0.0.9.

| Check | Result |
|---|---|
| `operations.md` and the README's flow, outside the checkout, with the binaries of `make build` and of `go install` from a `file://` clone | All 40 lines succeed with each. |
| `rangefill version` of the installed binary | A version with the commit. `(devel)` came from `GOFLAGS=-buildvcs=false`, which the README's command now overrides. |
| `deployment.md` | All lines succeed as written. |
| `scale.md`, with 60 and 24 shards but 3 million rows, 600 ranges and `--rate 240`; `one-host.sh 6 2 40000000 400 faults` | Both verify. The full sizes were not repeated. |
| `systemd-analyze verify` on the unit's four instances | No finding. |
| Its `ExecStart` with its environment files, as an unprivileged user on a read-only root | Eight nodes form a cluster and verify a build. Each exits with status 0 within about a second of SIGTERM. They were not started by systemd itself. |
| An unknown job, table, column or index, a wrong address, missing certificates, too few stores | Each message names the cause and the next step. |
| `go test ./cmd/rangefill`, with `TestRollingRestartWaitsForNoLease`, `TestBuildSurvivesTheLossOfAZone`, `TestCredentialsAreRequired`, `TestJobControlRequiresThePrivilege` and `TestDashboardInBrowser` (markup in names and keys) | Pass. |

## The duration of `make test`

It took about 22 minutes on 2 cores with an empty cache; the target is 20. The savings below are CPU
seconds on a busy host. Together they are **projected** to give 20 to 20.5 minutes; the whole was not timed again.

| Change | Saving |
|---|---|
| `go vet` only on the files that the linter, which has the same analyzers, does not see | About 80 s: vet adds 26% to compiling a package and its dependencies |
| `TestEngineMatchesReference`, which has one goroutine, without the race detector | 57 s became 4 s |
| The linter's packages under github.com without optimization | 293 s became 249 s, and it runs as fast |
| The race build without debug information | 12% of its compilation, about 35 s |
| `GOGC=400` for the compiler | None; not kept |

The tests that start clusters take 8 minutes, one package at a time, and leave a third of two cores idle.
Compiling beside them was not tried, because it would disturb their timing.
