# Figures of 3bddb47

Measurements of 3bddb47 or shortly before it, unless labelled. [docs/performance.md](../docs/performance.md) has the hardware, the method and the current figures.

## Against PostgreSQL

`make bench-peers` alternates the two systems on the same rows and cores. PostgreSQL 18.6 keeps one copy and uses no
TLS. In `live` it builds `CONCURRENTLY`.

| Scenario | Conditions | PostgreSQL, s | rangefill, s | Ratio of the medians | Fastest PostgreSQL over slowest rangefill |
|---|---|---|---|---|---|
| `calm` | Alternating, contended host | 43.8, 46.1, 45.2 | 7.24, 5.71, 4.79 | 7.9 | 6.0 |
| `calm` | Each on a different, quieter machine | 39.6, 34.2, 27.0 | **1.82, 2.40, 1.94** | 17.6 | 11.3 |
| `live`, b282896 | One pair, contended host | 66.5 | **9.59** | 6.9 | 6.9 |

On the quieter machines, a row took 329 to 463 ns of CPU in rangefill and 1,297 to 1,804 in PostgreSQL.
PostgreSQL's fastest `live` build on any such machine took 50.8 s. During the one above, its p99 was 201 ms, against baselines of 0.8 ms for reads and 1.7 ms for writes.

## Text and UUID keys

`make bench-peers ROWS=N PEER_FLAGS='-keys text -scenarios calm'`, or `-keys uuid`. PostgreSQL uses an ICU collation that
ignores case and accents, as rangefill's default does.

| Keys | Rows | Cores | PostgreSQL, s | rangefill, s | Ratio of the medians |
|---|---|---|---|---|---|
| Email addresses | 100 million | 32 | 69.6 | 3.26, 4.16 | 18.8 |
| UUIDs | 100 million | 32 | Not measured | 12.65 | |
| Email addresses | 30 million | 8 | 30.9, 27.7, 30.8 | 3.10, 3.26, 3.35 | 9.4 |
| UUIDs | 25 million | 8 | 27.2, 28.3, 24.7 | 3.35, 3.84, 3.61 | 7.5 |

Against the collation `C`, the ratios on the 8-core AMD EPYC machine are 7.6 and 7.3. The `calm` builds of 100 million rows used:

| Keys | Key bytes | Scan, s | Ingest, s | CPU ns/row | Disk bytes per row: read, written | Largest process, MiB |
|---|---|---|---|---|---|---|
| Integers | 28 | 0.73-1.22 | 0.92-1.07 | 329-463 | 9, 21 | 470 |
| Email addresses | 51 | 1.71-2.17 | 1.29-1.73 | 789-835 | 18, 32 | 843 |
| UUIDs | 48 | 2.43 | 9.94 | 1,366 | 39, 87 | 931 |

A UUID entry holds the row's [incompressible](long-keys.md) primary key. One `live` build with the code of e49083f7 took [28.5 s](key-filters.md), against 4.9 for integers.
A worker's memory budget is 1,024 MiB. Several indexes in one statement share one scan.

## Wide rows

The table of `--schema freight` has 62 columns and 3.3 KB per row. Stores keep a copy of its narrowest columns, up to a
tenth of the bytes, and a build reads only those that it needs. With three stores, up to 500,000 rows and a cold page cache:

| Indexed columns | Disk bytes read per row | The same for rows inserted in about the last minute |
|---|---|---|
| `(customer_id, created_at)` | 9-12 | 189-194 |
| `(tracking_number)` | 71-81 | 298-308 |
| `(shipper_address)`, which is not copied | 860 | |

At 1,000 statements/s on aged rows outside the page cache, the p50 and p99 are 2.2 and 7.7 ms for reads of whole rows, 3.0 and 6.1 ms for updates, and 3.5 and 8.0 ms
for inserts (medians of three runs; the worst p99 was 8.4 ms). A read or an update takes two disk reads. An aged table takes 1.17 times the size of its rows,
and each store about 100 MB more. Under 500 scattered updates/s, a store read 4.4 MB/s
and wrote 1.6 MB/s in one run of 120 s. [wide-rows.md](wide-rows.md), [large-stores.md](large-stores.md) and
[row-patches.md](row-patches.md) give the commands.

## Roofline

For the `calm` build with integer keys. The floors are projected from limits measured alone. The phases do not overlap
([vector-kernels.md](vector-kernels.md)).

| Phase | Bound | Floor, s | Measured median, s |
|---|---|---|---|
| Plan | 2,500 small disk reads and three schema versions | 0.1 | 0.14 |
| Scan | About 200 ns of CPU per row on 32 cores | 0.63 | 0.76 |
| Ingest | 3 replicas of 5.15 bytes per row at 1.7 GB/s | 0.91 | 0.93 |
| Whole build | | 1.64 | 1.94 |

## Overload

`test/statements/scenarios.sh` on an 8-core virtual machine. Capacity is the throughput of a closed loop for 3 s on a cold
cluster, and is probably underestimated ([overload.md](overload.md)).

| Scenario | Offered load over capacity | Goodput over capacity |
|---|---|---|
| `burst` | 9 to 10 | 107, 95, 126% |
| `timeouts`: clients time out and reconnect | 4 to 8 | 61, 80, 80, 50, 80, 69% |

Six seconds after the overload of `timeouts`, the p99 was normal in only one run of six.

## Outages on separate machines

Each cell lists all runs, which were measured shortly before 3bddb47. Every history and every index passed its check.

| A store restarts on its own disk | Seconds from its start until all probes write |
|---|---|
| After SIGKILL, beside a dead store | 1.9, 1.4 |
| After a clean stop and a reboot, beside a dead store | 2.7, 2.0 |
| After a power loss, 43 or 6 s after another store's death | 1.8, 2.5 |
| After a power loss, 5.5 s before another store's death | 2.8, 3.1 |
| After SIGKILL, while a zone is down | 2.1, 1.7 |
| After a power loss, while a zone is down | 1.8, 4.0 |

| Fault of at least 12 s | Longest outage of a probe (s) |
|---|---|
| A store's disk is limited to 20 IOPS | 3.4, 1.2. From 10 to 20 s after the fault, throughput was 97% and 116% of that before it. |
| The meta leader's disk is full for 35 s | Below 0.4. The node reports the problem and keeps its process. |
| A worker, also the owner, is killed, paused or partitioned (4 faults) | Below 0.4 |

Fourteen AMD EPYC virtual machines in three zones ran 3 meta nodes and 2 workers on one core each, and 6 stores, 2 gateways and the client on two.
Their speed varies by up to a factor of two. The table had 2 million rows in 100 ranges, and index builds at 100,000 rows/s ran back to back.
The partitions, the power losses and the disk limit were applied to the machines, and a reboot also cleared `/dev/shm`.

```sh
go run -tags gms_pure_go ./test/history/cmd/historycheck --join "$RANGEFILL_JOIN" --certs-dir certs \
  --duration 500s --clients 32 --interval 10ms --probes 25
```

The clients completed about 800 requests/s. Each of 25 probes per gateway writes one row every 100 ms, and an outage is the interval between two
acknowledged writes of a probe. The command prints both every second.

## The last two builds on 300 stores

These runs are of 3bddb47, and a percentile is the median over the clients' windows. 3 machines for meta (8 cores), 100 for stores (6 cores, **three stores each** with `GOMAXPROCS=4`, as one zone), 60 for
workers (4 cores, `--memory-bytes 4GiB`), and 40 for gateways and their clients (4 cores).

```sh
rangefill workload init --rows 12000000000 --ranges 400000 --seed SEED --shard I/60   # 77 s
rangefill workload run --rate 70000 --connections 400 --window 1s --shard I/40
rangefill churn --rate 50
rangefill sql -e 'CREATE INDEX idx ON shop.orders (customer_id, created_at)'
rangefill index verify shop.orders idx                                                # 30 s
```

Within the first 25 s of a build, one store loses its process and its data, another is killed and restarted, the owner is killed,
a worker is paused for 40 s, and the meta leader is killed. Both builds ran on one cluster, merged 5,000 runs and verified.
`test/history/cmd/historycheck -max-id -1` checked the history of 20,000 further rows with negative ids, and found no violation.

| Seconds | Served | Read p50, p99 (ms) | Write p50, p99 (ms) | Slowest read; write in the meta failover (s) |
|---|---|---|---|---|
| 109 | 100% | 57, 290 | 147, 516 | 3.4; 10.0 |
| 133 | 99.6% | 27, 143 | 343, 1,067 | 3.2; 6.1 |

After the first build, without churn, the read and write p99 were 132 and 314 ms, so **the guard did not hold**. In the second, writes slowed for 20 s for an unknown reason.
