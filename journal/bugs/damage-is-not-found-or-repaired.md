# Damaged files were not found, or not repaired

Reproductions: `undetected_damage_loses_range`, `disjoint_damage_is_never_repaired`, `damaged_inode_not_repaired`,
`pebble_read_error_causes_no_failover`.

**Found by** independent testers of the admitted limits, the storage engine and the schema. In each case the status showed no problem.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Both followers were damaged, and the loss of the leader's disk lost the range. | Nothing read a follower's files. | A scrub verifies all segment files at 16 MiB/s, starting within 5 s of a store's start. | `TestScrubRepairsFileThatNoRequestReads` |
| Two copies with damage in different blocks were never replicated again. | A repair needed one intact file. | The store combines its copy with a peer's. | `TestCopiesWithDisjointDamageAreCombined` |
| A damaged inode made a leader fail every read. | Only `EIO` counted as damage. | Every system error but a lack of resources does. A file that cannot be replaced gets a new name. | `TestDamagedInodeIsReplacedUnderAnotherName` |
| An unreadable table of Pebble did the same. | Pebble ends the process only for a failed checksum. | Read errors of its tables are marked as corruption. | `TestUnreadableTableCountsAsCorruption` |

The combination needs no knowledge of the layout, and so also repairs a damaged index. It divides the differences between two copies
into at most 24 intervals, searches for the choice that has the file's CRC, and then verifies the checksum of every block.

**Cost.** The scrub reads at most 1.5 MiB/s on average, past the page cache for large files.

**Not covered.** Replicas with different files need [a rebuild](damaged-replicas-cannot-repair-each-other.md).
Pebble's tables need [a scrub of their own](database-damage-is-not-found.md).
