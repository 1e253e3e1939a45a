# A log that was truncated inside a sector passed for a torn write

A lead from reading, reproduced by a model: `truncated_log_frame_loses_write`.

**Symptom.** After a power failure, a truncation inside the last frame of a store's write-ahead log, and a truthful `confirm-disk`, an acknowledged row was gone for good.
The first run passed, probably because a sync of the database had counted the frame; only the frames after the last such sync were exposed.

**Cause.** [The check of the log's end](damaged-last-frame-loses-write.md) took every truncation for a torn write, and its proof was too wide: a torn write leaves whole sectors.

**Fix.** A file whose length is no multiple of 512 bytes counts as damaged. The start replaces it, since a reused file would keep that length and void every later proof.
The check of etcd's log had the same gap, and now accepts a record that passes the end of the file only if that ends with a sector. No script shows a loss there.

**Argument.** Every release pads its writes to 4 KiB, and etcd ends a write only after a record or a page. The rule only adds reports of damage, so it can cost a wait, and never a write.
The file is removed after the database has recorded that none of its frames is needed. No clock or pause matters.

**Limit.** A truncation between sectors still equals a power loss before the write (`erased_frame_copies_lose_write`).

**Tests.** The script, `TestDamageIsReported`, `TestLogThatEndsInsideRecordAndSectorIsDamaged`, and the scenario `truncated_log`, which fails without the safeguard of that name.
