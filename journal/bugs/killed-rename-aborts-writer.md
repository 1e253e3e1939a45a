# A killed rename aborts an open writer

Found by an independent model tester. Both cases need a writer whose lease is retained, as after an attempt that got 1205. They remain of [an earlier bug](repeated-rename-aborts-writer.md).

| Script | Symptom | Cause | State |
|---|---|---|---|
| `adopting_rename_aborts_writer` | A rename to the name of a missing parent aborted the writer instead of waiting. | `RenameTable` saw the adopted children only in the publication, which had ended the retention. | Fixed: it reads them first. |
| `killed_rename_aborts_writer` | A killed rename returns 1317, and the writer gets 1213. | `publishVersion` ends the retention before its interruptible wait. | Open. Without the kill, the writer would get 1213 too. |

**Not built.** Restoring the retention races with the lease's expiry, and with other changes that have ended it. An uninterruptible wait would delay `KILL QUERY` by a lease's TTL, and without a limit while meta is down.
