# Backups of two clusters to one URL were not ordered

Known from [the fix for one cluster](incremental-backup-does-not-restore.md), and first shown by `two_clusters_break_backup_cleanup`.

**Symptom.** An incremental backup started during the full backup of another cluster, or of another path to the directory. It had the later name and reused files from before the full one, which the documented cleanup deleted.
A cluster whose clock was behind could also give a new backup an earlier name than an existing one.

**Fix.** Before it takes its snapshot, a job writes `NAME.started`, lists the markers and then the manifests.

- If it sees a later name, it takes a name above that and repeats.
- It reuses no file from before the last unfinished name, which may become a full backup.

The marker is deleted after the manifest is written, or by a rollback that precedes the seal.

**Safety.** The cleanup is safe unless a backup I refers to a file from before a full backup F, with F < I by name. F has kept its name, so its listing lacked I, and F's marker preceded I's listing.
I therefore saw that marker or, since it lists the manifests second, F's manifest. Either stops its reuse at F. This needs a listing that shows every completed write, as S3 and a local file system give, and no clock.
A deposed owner deletes the marker of a name only after it has stored another name. A marker that is left behind only limits reuse, and only until a later backup has succeeded.

A lock file was the alternative. It needs an expiry for a cluster that is gone, and an expiry proves nothing about a paused one.

**Cost and limits.** One write, one deletion and two listings per backup. A job of 23a1ea9f writes no marker. An NFS client that caches directories can list late.

**Tests.** The script. The simulation runs one cluster.
