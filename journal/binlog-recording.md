# Recording the binlog

## Problem

Every gateway must serve the same sequence of MySQL events: whole transactions in commit order, with consecutive GTIDs, at the same file offsets, also after any crash.
The cluster has no such sequence. It has [versions](version-reads.md) on hundreds of stores, and schema changes in etcd.

## Design

The job runs in the owner. For each interval of timestamps it does the following:

1. Take a timestamp, and end the interval somewhat before it.
2. List the schema changes after the log's etcd revision.
3. Up to each change, and then up to the end: read the versions, sort them by commit and start timestamp, and append each transaction's events.
4. Check that its protection still exists, and that no loss was accepted.
5. In one transaction, write the new *chunks* and the *head*, if the stored head is still the one that it knows.

The log is an ordinary keyspace. A chunk holds 256 KiB of a file, compressed, with the offsets and timestamps of the transactions that start in it. A reader finds a GTID, an offset or a snapshot by a binary search over the chunks.
The head has the next chunk, the next GTID, the resolved timestamp and the etcd revision, so it is the job's whole checkpoint. Chunks beyond it do not count, which lets an interval of any size be written in pieces.

| Choice | Alternative, and why it lost |
|---|---|
| The owner records | A subtask would hold a slot for good, yield it to builds, and checkpoint in etcd. The owner already has a lease, a fencing token and a takeover of about 1 s. Its cost is that one process reads all changes, but they have to meet in one anyway. |
| The head is in the log's keyspace | In etcd, chunks would need fencing tokens in their keys and a cleanup, and each interval would be an etcd write. |
| Events are stored | Stored rows would be smaller. But offsets depend on the encoder, so gateways of two releases could disagree about them. |
| Offsets and checksums are filled in by the gateway | They do not compress. A transaction of one small row is stored in 32 bytes. |
| A large interval is sorted in temporary files | Halving it until it fits in memory fails for one large transaction, and passes delta once for each piece of a backlog. |
| A later log keeps the UUID, and starts at the microseconds since the first | With a new UUID, a MySQL replica would receive the new log from its start, and miss the changes in between without an error. The old head may be lost, so the number cannot come from it. |
| A later log starts at one file for each second, after a wait of one second | Without the wait, a log that was replaced within a second started in its predecessor's last file, where an old position could be valid. A file lasts two seconds, counted from the previous file's last transaction, so that a log does not outrun this numbering. |
| A schema change whose record does not fit in its etcd transaction writes an empty record, which fails the log | The record doubles the transaction. Tables with definitions of several MiB could otherwise no longer be changed or dropped, even without a log. |

## Safety argument

- **Whole and in order.** A transaction has one commit timestamp, and an interval has all versions of its timestamps. Transactions are told apart by their start timestamps, so equal commit timestamps are harmless: such transactions share no row.
  Each prefix of the log is thus a snapshot, and a snapshot's GTID set follows from the timestamps in the chunks.
- **Crashes, pauses and unknown outcomes** (`binlog_fence`). Every write of the log reads the head, compares it with the writer's own, and rewrites it, so two writes from one head conflict. A new writer first changes the head.
  From then on no earlier writer commits, not even a delayed request, and none can replace a chunk. After any error the job opens a new writer, and continues from whatever was published. The owner's term only keeps a deposed one from taking the log back.
- **Schema changes** (`binlog_schema_order`). A change gets its timestamp before its etcd commit, so it can appear late. But a row that is committed under the new definition has a timestamp from after that commit. The list follows the interval's timestamp,
  so it has every definition that the interval's rows have used. A late change goes to the start of the next interval, before any such row, and also before any snapshot that began after the statement returned.
  Changes keep etcd's order. A switch admits no commit under the old definition after its timestamp, and the row copies in a rewrite's new keyspace precede it, so they are never read.
- **History.** The job writes a protection of all keyspaces, and only then takes the log's first timestamp. It advances that to published timestamps only, by compare-and-swap, and never creates it again.
  If it exists in step 4, it has held during step 3. That covers the outcome of a lock, which a store does not refuse below its safe point.
- **Dropped tables.** A backup's protection keeps every retired keyspace, which a permanent job must not. An *advancing* one keeps those retired above its timestamp. The others have no version that the job needs. If such a keyspace
  is deleted during a read, the read fails, and the next attempt finds the change.
- **The maximum lag** is the protection's expiry, so the garbage collector enforces it, also without a worker. A reader counts the log as failed once the protection is gone, and gets the error at its end.
- **An accepted loss** may remove rows that the log has, or the end of the log itself. Each command that accepts one, including that of an old copy of meta, first advances the loss timestamp. Readers and the job compare that with the log's start, and then refuse the whole log.
- **Purges** move the head's first file before they delete its chunks, and a missing chunk is an error.

Clocks decide only the length of intervals, the retention and the expiry. A forward jump by more than the maximum lag fails the log. The numbers of a later log assume fewer than a million transactions per second on average.

`binlog_of_deposed_owners` fails without the first safeguard, and `binlog_of_schema_changes` without the second. In those scenarios and in `binlog`, go-mysql decodes the log into a model, which must equal each snapshot at its position.
Random faults showed neither safeguard's removal within a minute. The first needs an owner that is deposed between steps 4 and 5 and does not hear of it, and the second a slow list; each is now a fault of its own.
With the safeguards, 600 further seeds of `binlog` and 200 of `binlog_of_schema_changes` passed, and so did 400 random fault mixes each with the binlog and with version reads.

## The end of an interval

A commit that reaches its leader after a poll has passed its timestamp needs a second phase. I first ended each interval 100 ms in the past, which is far more than a commit takes. Under overload it is not.
These are log entries per commit, with 14,000 operations per second offered to a cluster that served about half of that (two runs each):

| Variant | Binlog off | On |
|---|---|---|
| 100 ms | 1.97, 2.02 | 2.15, 2.17 |
| 400 ms | 1.96, 1.98 | 2.06, 2.05 |
| Four times the duration of an interval, from 150 to 750 ms; and the reader leaves the locks of later commits to their gateways | 1.95, 1.94 | 1.97, 1.96 |

I did not measure the last row's two changes separately.

## Measurements

All are from `test/binlog/measure.py`, with every node on four cores of a shared host whose load was 50 to 240 on 32 cores. CPU times are therefore more reliable than rates. The lag was measured with the fixed 100 ms, which the adaptive end raises by 0.05 to 0.65 s.

| Method | Result |
|---|---|
| `bulk --rows 1000000` | Records 250,000, 439,000 and 487,000 rows/s, for 1.1 to 1.5 µs on the worker and 3.3 to 5.2 µs on the stores. Serves 2.4 to 3.3 million rows/s to `mysqlbinlog`. |
| `small --rate 8000 --duration 25s` | Records 128,000, 174,000 and 205,000 transactions/s, for 2.9 to 3.9 µs and 4.7 to 5.2 µs. Serves 110,000 to 126,000 per second, for 1.3 to 1.7 µs on the gateway. |
| `traffic --rate 2100 --ranges 2000` | Lag: p50 0.2 s, p99 0.3 to 0.4 s. The write p99 varied from 15 to 87 ms with the binlog and from 48 to 76 ms without, so this host cannot show a difference of 10%. |
| `idle --stores 9 --ranges 12000` | With 4,000 replicas per store, no range is read singly or stays awake. Each store takes about 0.02 cores more, and the worker 0.03. Lag: p99 0.5 s. |
| `build --stores 6 --ranges 8000 --rate 1400` | The cluster was overloaded with and without the binlog (write p50 of 2 to 6 s). Lag: p99 4 to 5 s. The worker has a tenth of a store's CPU weight. |
| `faults` | Greatest lag: 1.2 s after the owner is killed or stopped, 0.3 and 0.7 s for a store, and 0.3 s for the meta leader. |
| `largest --rows 200000` | The worker's peak memory is 289 MiB for a transaction of 850 MB, against 67 MiB before it. |

The first two time a backlog, because that host cannot commit as fast as the job records. Projected from them, 50,000 writes/s on 300 stores take about 0.4 cores of the owner. That size has not been run.

## Open

- Reading, sorting and encoding follow each other. Overlapping them should raise the rate of small transactions, since stores and worker take similar times.
- An import of more than 1 GiB leaves a gap, because all commits would wait behind its rows.
- On a full disk the log cannot record a `DROP TABLE`, so the table's space stays in use until the binlog is disabled.
- An idle log writes its head several times per second. Its store counts that as traffic, and limits a build as it would beside an application.
