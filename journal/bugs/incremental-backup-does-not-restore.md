# An incremental backup succeeded and did not restore

An independent model tester showed two ways.

**It started during a full backup.** It extended the older sequence under a name after the full backup's, so the documented cleanup deleted its files, and later backups inherited the references.
Now a job waits for the earlier backups of its cluster to the same URL before it takes its name. It also reuses nothing from before the last full backup, which repairs a sequence that an earlier release has left.
Refusing the second backup would have skipped scheduled ones.

**An earlier file had a flipped bit.** Only sizes were compared. Now a worker reads each extent that it would reuse and checks its CRC-32C. After any failure it writes the rows, which it has in memory.

**Cost.** An incremental backup reads the bytes that it reuses, and the manifests since the last full backup. For 200,000 unchanged rows on a local S3 server, it took 0.40, 0.39 and 0.37 s instead of 0.15, 0.14 and 0.15 s, on a busy host. A paused backup delays the later ones, which show its id.
Two clusters, or two paths to one directory, are [ordered by markers](clusters-share-backup-url.md).

**Tests.** `incremental_depends_on_backup_before_last_full`, `incremental_reuses_damaged_extent`, `TestIncrementalBackupReusesNothingBeforeLastFullOne`.
