# A torn write made a meta node ignore `confirm-disk`

Found by an independent model tester: `torn_meta_write_voids_confirmation`.

**Symptom.** All machines lost power, and one stayed absent. A meta node's last write was torn, so it ignored the confirmation, and only `recover-meta` remained.

**Cause.** [The check for a damaged log](damaged-last-frame-loses-write.md) refused any nonzero byte after the last valid record.

**Fix.** It also accepts one record with an all-zero sector, if only zeros follow its end.

**Argument.** etcd then drops only that record, and a power loss before its sync leaves the same disk. If damage has zeroed the sector, the case equals an erased end of the log, which was never detectable.
A flipped bit in the frame's length could make one record cover acknowledged ones and the zeros after them, so the record's own data length must confirm it. A header that a sector boundary cuts cannot be compared, but is too short to hold an entry or a hard state.

**Limit.** A torn write whose later sectors were stored without the record's header, or with a later record, cannot be told from a zeroed sector amid acknowledged records. It is still refused.

**Tests.** The script, `TestTornLastRecordIsNotDamageAtAnyAlignment`, and the unchanged `TestConfirmedDiskWithDamageToAnyByteOfLogLosesNothingOrHasNoProof`. The simulation does not run etcd's log.

## A second torn write

Another tester's `second_torn_meta_write_voids_confirmation`: etcd's repair truncates the file, which then grows by appends, so the next torn record passes its end. The check now accepts that if both lengths agree, or if less than a header is left.
A file that is truncated [between sectors](truncated-log-passes-for-torn-write.md) leaves the same disk, and equals an erased end. Extending the file after each repair would not have covered those that are already short. The Go test above now also cuts the file at each sector.
