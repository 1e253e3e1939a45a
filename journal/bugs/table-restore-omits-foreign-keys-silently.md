# The restore of one table omitted its foreign keys silently

- **Found by** an independent model tester.
- **Cause.** `backup restore --table` omits foreign keys by design, since the related tables may have changed. Only docs/foreign-keys.md said so.
- **Fix.** The command's text report and docs/backup.md say so too. The job's record does not list the omitted keys, so the line appears for every table, and `--json` is unchanged.
- **Test.** The restore of `unused.aliases` in cmd/rangefill/backup_test.go.
