# Benchmark method: open-loop traffic, and faults that take effect

## Open loop with a connection pool

Arrivals are Poisson and latency runs from the scheduled time, so a stall is charged to every operation that should have been sent during it. The scheduler sleeps in `select(2)`, because the Go runtime's timers can fire up to 1 ms late.

The first version had one connection per 40 operations/s, at least 8, fed from a shared channel. In the first demo run, on 2 cores of an overloaded host, reads had a p50 of 28 ms with the index public while writes had one of 15 s, and 21% of the operations during the build were never served: 8 connections could not carry 200 writes/s. On a busy host, 2,140 writes/s over 53 connections likewise backed up to a p50 of 3.3 s. Keys are Zipf-distributed, so updates of the hottest row queue behind each other, occupy the connections, and delay writes to unrelated rows in the client. That measures the pool, not the database.

Now there is one connection per 10 operations/s, opened before the run. The most recently idle connection is reused, so spare ones cost nothing. Growing the pool on demand was rejected without a measurement: it would add TLS handshakes exactly when the server is slow. The report includes the p99 of the delay before sending; if that is not near 0, the run was not open loop. A hot row that cannot keep up still shows, in its own latency first.

A large pool has a cost: after a gateway dies, each idle connection to it would lose one write. The first lost connection therefore makes every session ping before its next operation. Killing one of two gateways under 200 operations/s failed 8 of 1,166 writes and no read.

## Checked reads

A loaded row is a function of the seed and its id, and the table's comment records the parameters. Traffic leaves `created_at` and `amount_cents` alone and only increments `status`. A read must return the generated values, and a `status` that includes every increment acknowledged before it was sent. All statements go by primary key, so the traffic is the same before and after the index is public.

## Faults in a 3-second build

Faults on a timer miss a short build, and a worker seen with a claim may have finished it when the signal arrives. The injector polls the job every 20 ms. When a quarter of a phase is committed, or its last subtask is claimed, it pauses a claim holder, reads the queue again, and goes on only if the paused worker still holds a claim in that phase; otherwise it resumes it and retries. The owner is killed right after the scanning worker, and the store right after the ingesting worker is paused, while the build cannot finish. The paused worker is resumed once its lease has expired in etcd. A run in which a fault did not take effect fails.

Killed nodes are restarted after 1 s, as a service manager would. A restarted worker revokes its previous lease, so only the pause costs a full lease TTL. Below 10 million rows the chaos scenario sets a row limit of one second per phase, and reports it.

## PostgreSQL

`make bench-peers` feeds PostgreSQL from the same row generator, through binary `COPY`, and drives it with the same traffic code through `database/sql`. Using pgbench would have compared two clients and two key distributions as well as two databases.

## The wide, aged table

`--schema freight` has 62 columns: numbers, dates, ENUMs, short texts and eight long values, with a mean of
9.8 NULLs and 3.3 KB per row. Wide and narrow columns alternate, so a layout gains nothing from their order. Text is
random over 64 characters, which flatters no compressor. Traffic reads whole rows and compares every column.

Aging could have stopped at a fixed share of updated rows. Any such share sits just below one layout's compaction
threshold and just above another's. So the probability of an update rises with the row number, from 0 to 10% in each of
four rounds, and the ranges end in all phases of their cycle. A fifth of the updates also rewrite a long text, and 5% of
the rows are deleted. Each round waits until the safe point has passed it.

Bytes per row are those of the block devices (`/proc/PID/io`) after `--cold-cache`. Counting `read` calls would miss the
kernel's read-ahead and include sockets. For comparisons, 22dcf4d was built with only the commit that adds this table (0479d4c).

## The cost of the fixes, measured again

Three alternating runs of 3bddb47 and bac47ab, with 100 million rows on one 32-core virtual machine. Its CPUs waited for the host
during up to 118 s of a run, so the spread exceeds the difference. The figures of acbfc18 therefore stayed.

| Measure | 3bddb47 | bac47ab |
|---|---|---|
| CPU wait, s | 105, 118, 18 | 22, 118, 0 |
| `calm` build, s | 2.10, 2.39, 2.24 | 2.12, 2.70, 2.07 |
| `live` build, s | 7.30, 14.03, 4.25 | 6.93, 15.63, 6.79 |
| Write p50 with the index public, ms | 3.82, 5.10, 3.23 | 5.10, 8.23, 4.35 |
| Read p50 with the index public, ms | 1.78, 2.30, 1.43 | 1.51, 2.37, 1.29 |

The runs of 9edc586 in [performance.md](../docs/performance.md) waited for the host for at most 6 s each. They replaced these:

| Measure | 3bddb47 | acbfc18 |
|---|---|---|
| `calm` build, s | 2.47, 1.94, 1.85 | 2.09, 2.11, 2.21 |
| `live` build, s | 6.38, 4.35, 5.40 | 6.19, 7.70, 6.18 |
| Bytes written per row in `calm` | 20.9 | 26.6 |
| Read p50, ms | 1.64, 1.49, 1.50 | 1.53, 1.47, 1.43 |
| Write p50, ms | 3.53, 3.36, 3.29 | 5.31, 4.95, 4.85 |
| Write p99, ms | 9.4, 8.7, 8.6 | 12.1, 11.7, 11.8 |
| Write p99 during the build, ms | 14.7, 11.4, 12.7 | 16.0, 14.9, 17.4 |
| Runs in which the guard held | 2 | 3 |
