# A backup had views from after its snapshot

The journal of views had admitted it. `TestBackupHasViewsOfItsSnapshot` shows the effect: a view that was moved to a new table while the owner paused was restored without that table, and gave error 1356.

**Cause.** Views and databases have no history, and were listed some requests after the snapshot.

**Fix.** The owner lists them just before and just after it takes the timestamp, and takes another one if they differ.

**Cost.** Two more listings.

## Other admitted limits of backups and imports

| Admission | Result |
|---|---|
| Frequent drops delay a backup's start | Not reproduced. With 300 tables and views, four connections repeated `DROP TABLE`, `TRUNCATE` or `DROP VIEW` as fast as they could, 14 to 27 times a second. All nine backups took 2.1 to 2.7 s. |
| Only cancellation ends the read of an S3 response | [Fixed earlier](s3-faults-end-jobs.md). `import_survives_stalled_responses` stalls 36 imports for good, and all succeed. |
| Uploaded blocks are not repaired | True, by reading, and documented. Each frame has a checksum, and the loss of both copies rolls the import back with a message. |
| A manifest passes through etcd and each worker's memory | True, and not tested at the 40 TB at which it matters. |
