# A damaged last log frame passed for a torn write

Found by an independent model tester: `damaged_last_frame_loses_write`.

**Symptom.** After a power failure, one flipped bit in the last frame of a store's write-ahead log, and a truthful `confirm-disk`, an acknowledged row was gone for good.

**Cause.** A restart takes an invalid last frame for a write that was never acknowledged. Pebble does the same with the last records of its own log,
which hold votes and the first entry of each term. No script showed that second form; flipping each byte of Pebble's log in a unit test did.

**Fix.** Each sync writes its frame twice, in separate 4 KiB blocks of one write, and either copy suffices. Every frame names the number of its predecessors, which shows a frame that has lost both copies.
Each sync of Pebble is followed by a sync of a small file with its count, and a database that is behind that file counts as a damaged log. The evidence of damage now also survives the registration's own sync.

**Argument.** A frame is acknowledged after both copies are durable, so damage to one loses nothing. Using a copy whose twin was torn only keeps an unacknowledged entry, which Raft allows.
The file with the count is written after Pebble's sync and before any acknowledgement, so it is never ahead of an intact database, and never behind an acknowledged write. If it is the damaged file, the database is intact.
No clock or pause matters.

| Rejected | Why |
|---|---|
| A header with the right sequence number and a wrong checksum is a sign of loss | A torn write has one too. `confirm-disk` would then fail after an ordinary power failure, and `power_loss_beside_dead_store` requires progress there. |
| A checksum in each sector | It tells the two apart unless a sector is zeroed, but needs a new format, so an unfinalized cluster would stay exposed. |
| The next frame overwrites the copy | A torn write can then destroy the only intact copy of its predecessor. |
| A second sync for each frame | It doubles the latency of every write. Pebble's syncs are rare enough for it. |

**Cost.** The log writes twice the bytes and changes its file twice as often. A vote, a split or a first entry takes two serial syncs.
23a1ea9f reads both copies as frames, and ignores the repeated entries, so going back needs no step.
The first version counted a pair as one frame. 23a1ea9f then found twice the recorded count, and accepted a log that had lost its end; an independent model tester showed that with `downgrade_hides_truncated_log`. Every count now includes the copies.

**Both copies** (`damaged_frame_copies_lose_write`). A flipped bit in each copy still passed for a torn write. A torn write leaves each 512-byte sector old or new, so the log now counts as damaged
if, after its last valid frame, a header starts an invalid frame within one sector, or a frame of any size is one bit away from a valid one. The rule only adds reports of damage, so it can cost a wait, and never a write.
A torn frame is misjudged if its old sector differs from the new one in one bit, or with a probability of 2^-29 per byte. Correcting the bit was rejected, because such a match would then put wrong bytes into Raft's log.

**What cannot be detected.** Damage that leaves, in both copies, what a torn write can leave: erased blocks, a truncation [between sectors](truncated-log-passes-for-torn-write.md), or several wrong bits in a frame of several sectors, whose old contents are unknown.
That disk also results from a power loss during a write that was never acknowledged, where a confirmed disk must serve. A further copy or sync only moves the same case to the last block written (`erased_frame_copies_lose_write`).

**etcd's log.** Reading etcd's decoder showed the same bug, and a wider one: a damaged length or a zeroed sector anywhere in the last file passes for a torn write, and etcd drops all later records.
A confirmed meta node then formed a majority without them. It now ignores the confirmation unless only zeros, or [one torn record](torn-meta-write-voids-confirmation.md), follow the last valid record.
Flipping each bit showed that no checksum covers a record's type, so one bit makes an entry a hard state; such a record is refused too. Erasure of the whole end is not detected, but the stores then refuse a history that lacks an acknowledged change.

**Tests.** `TestFlippedBitInEachCopyOfLastFrameIsDamageAndTornWriteIsNot`, `TestConfirmedDiskWithDamageToAnyByteOfLogLosesNothingOrHasNoProof`, the scenario `damaged_frame_copies`, which fails without `damaged_tail`,
`TestDamageToAnyByteOrBlockOfLastFramesLosesNoEntry`, `TestDamageToAnyByteOfDatabaseLogIsReportedOrLosesNothing`, and the scenario `damaged_last_frame`, which fails without `frame_copy`.
The simulation damages no file of Pebble. Its older faults, and `TestDamageIsReported`, now flip a bit in both copies, because one flip no longer loses anything.
