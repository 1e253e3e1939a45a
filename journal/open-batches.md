# A leader's commands share a batch

## Problem

A leader applied each command in a batch of its own, on the goroutine that reads its store's sockets. That was 14.5% of the stores' CPU time, against
7.2% for both followers together, which apply every fourth tick and [never write a lock that the same run commits](store-event-loop.md). With [parallel commits](indexed-writes.md),
the store that leads a table's last range used 0.77 cores and the others 0.50, and its reads took 0.41 ms instead of 0.13 (measured at 5,000 statements/s).

## Design

After a small command, the leader answers and keeps the batch open. It commits it to Pebble at the next tick, after 64 entries, or once anything waits for the range's state.

## Safety argument

No clock is involved; the tick affects only how long memory is held.

- **An answer is final.** The entry is committed in Raft, and its result comes from the same code and the same preceding entries as on every other replica. A crash
  or a damaged file discards the batch, and the entries are applied again, as they always were after the loss of an unsynced Pebble commit.
- **The core sees one long apply.** The applied index advances only at the publication, and the state machine stays busy until then. Log truncation, splits, merges,
  snapshots, compactions and the sweep's probe of fully applied replicas all wait for one of the two, as they do for a slow apply.
- **A read misses no answered command** (`open_batch_wait`). Its read index is at least the commit index, and it waits until the *published* index has reached that.
  A read from an unconfirmed leader has no read index. It promises nothing, but waits for the open batch too, or every update that follows another would conflict.
- **Nothing else writes the range meanwhile,** so the batch's iterator cannot become stale.

Estimates read the published state, and so lag by up to a tick at the leader. They already lag by four at a follower.

## Result

**Built in 57838c51 and removed again.** Applies on that goroutine fell from 14.5% to 9% of the stores' CPU time, but part of that only moved to the workers. On a busy Intel host, the write p50 fell by 5% in two
series. On the quiet AMD host, three clusters gave 2.76, 2.90 and 2.74 ms with it and 2.96, 2.73 and 2.80 without ([measured](statement-cpu.md#a-second-attempt)). That does not justify a second state between applied and published.
The simulation's scenarios passed with it, and seed 1 of `churn` failed without the safeguard.
