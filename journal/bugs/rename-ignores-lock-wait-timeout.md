# The rename of one table ignored lock_wait_timeout

- **Found by** an independent model tester. With `lock_wait_timeout = 2` and an open writer, `RENAME TABLE t TO u` took a lease TTL, succeeded, and aborted the writer.
- **Cause.** A table without a foreign key is renamed without a switch, and that path lacked the wait that [`DROP` and `TRUNCATE` have](lock-wait-timeout-is-ignored.md).
- **Fix.** `renameTable` calls `waitForOpenWriters` after the check of the privileges.
- **Cost.** One more table version per rename, only in a session with its own timeout.
- **Remains.** As with a drop, a writer that begins after that wait is aborted after a TTL.
- **Test.** `rename_ignores_lock_wait_timeout`.
