# The check for moved rows lost updates and starved writers

- **Found by** independent model testers, in four scripts. 23a1ea9f loses those updates too, and does not starve.

| Script | Symptom | Cause |
|---|---|---|
| `row_moved_to_used_key_loses_update` | A write through a join overwrote an update of a row that had taken a deleted row's key. | Both keys had a row before and after, and the statement's spans had only the new one. |
| `plain_read_after_lock_loses_update` | So did a write after `FOR UPDATE` and a later plain read. | The locking read exempted the new key from all plain reads of its columns, also later ones. |
| `exists_write_starves_after_plain_read`, `unindexed_write_starves_after_plain_read` | A transaction that read one hot row and wrote another got 1213 in every attempt. | A condition that could not be copied matched both rows, which counted as a move. |

- **Fix.** [A version records the origin of its row](../row-origins.md), and each read has the number of its statement. The searches, their spans and the comparison of commit timestamps are deleted.
- **Wrong guess.** I first meant to record only former keys. Several fixed scripts move a row by `DELETE` and `INSERT` or by `REPLACE`, where no writer knows of a move, so an inserted row still needs a comparison.
- **Cost.** A field of the MVCC record and of the protocol, from cluster version 7. Until then the check sees only keys that are absent in the snapshot or now.
  A plain read that would show a moved and written row twice now fails also in a table without a unique key.
- **Test.** The four scripts, `TestGateway/serial_order`, and the scenarios `swapped_rows`, `locked_moved_rows`, `moved_rows` and `rewritten_moved_rows`, each of which fails without a safeguard.
  `TestMovedRows` generates histories for a model that knows each row's identity. Of its 1,600, db6cdb0f loses an update in 37 and gives a needless 1213 in 114 (measured).
- **Seen on the way.** A row that another transaction has only locked counts as changed for a write after a plain read, as in 23a1ea9f. That gives a needless 1213, and no wrong answer (`locked_row_counts_as_changed`).
