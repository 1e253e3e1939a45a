# Retrying a stale epoch at once

**Problem.** Under churn, an ingest often finds that its range has split or moved. Treating that as
overload makes the build sleep although the rejection already carries the new descriptors.

**Measurement.** `TestStaleEpochsAreRetriedWithoutSleep` builds an index on 1 million rows with 2
workers of 16 slots and 250-row checkpoints, and splits the target range after every ingest
checkpoint. Each ingest is held for 150 ms after staging, so that the split wins the race. The second
run sets `RANGEFILL_DISABLED_SAFEGUARDS=immediate_retry`.

| Retry | Stale-epoch rejections (counted by stores) | Sleeps after them | Ingest phase |
|---|---|---|---|
| At once | 3,943 | 0 | 73 s |
| 2/4/8/16 s backoff | 3,970 | 3,970 | 495 s |

Measured, one run each, on a shared 32-core host at a load average of 70 to 120. The times show the
order of the difference only: the first includes the injected holds and about 4,000 splits.

**Decision.** A rejection that brings a newer descriptor is retried at once. Only unavailability and
overload back off. A replica that lags behind the client's descriptor counts as unavailable.
