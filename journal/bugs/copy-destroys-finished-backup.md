# A copy of a cluster destroyed a finished backup

An independent model tester copied a cluster, or its meta nodes, during a backup that then succeeded. When the copy started, its job rolled back and deleted the data files, which later incremental backups named too.

**Cause.** The job's record was taken for proof that the backup was unfinished. A copy also repeats the subtask ids and fencing tokens, from which file names were made, so it could overwrite a data file.

**Fix.** Only the files decide.

- A rollback deletes nothing if the manifest exists or cannot be checked. It deletes data files only while its own plan exists, which a finished backup has deleted. That protects a directory whose manifest the operator has removed.
- A data file has a random name. A manifest is written only if absent, with a hard link or `If-None-Match`. The files to delete after it follow from the stored manifest.
- A job that has not yet taken its snapshot, and finds data or a manifest under its name, takes another name.
- A later job that finds its manifest has succeeded, if the snapshot is its own.

**Safety.** No write replaces a file, so only deletion can damage a backup. The cleanup deletes only what the one manifest of that name omits. A rollback starts before the seal, so no owner of its own cluster can write the manifest later.
Another copy has either written it before the check, or checks that all files exist before it writes it. Two copies that run the same job at the same instant can still race between those checks; only one copy may run.

**Tests.** `cluster_copy_damages_later_backups`, `old_meta_deletes_finished_backup`, `TestBackup` with the job resumed at each step, `TestCreateObjectReplacesNothing`. The simulation copies no cluster.
