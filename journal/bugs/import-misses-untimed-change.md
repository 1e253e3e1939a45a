# An import missed a change that updated no file time

Known from [the earlier fix](import-mixes-file-versions.md), and first shown by `import_misses_change_through_mapping`: the table got rows of both versions.

**Cause.** Only the size and the times of a local file were compared. A write to a dirty page of a shared mapping updates none, and the attribute cache of a network file system hides them.

**Fix.** The survey also takes a CRC-32C of every 256 KiB of the local files. Each later read that yields rows or counts them checks a whole block before it returns a byte of it, and detects the file's layout again.
Above 16 GiB, one checksum covers several blocks, which keeps 65,536 of them in etcd. A worker then reads such an extent once more, to learn the checksums of its blocks.
The command reads an uploaded regular file twice, and compares the checksums.

**Why one version.** All scans and rescans get the surveyed bytes, so the table and its indexes always agree. The survey ends before any scan starts, and the scans read every byte.
Each block is thus equal before and after one instant, so the rows are those of the file at that instant, unless a block was changed and changed back.
The survey's record boundaries are not checked, but each scan proves that its span ends at the expected line.

A second pass before the publication was the alternative. It would miss a change that is undone after a rescan, and reject a file that is deleted after its scan.

**Cost.** One more read of each local file, or two above 16 GiB. 8 million rows from the page cache took 4.15, 3.60 and 3.68 s instead of 3.77, 3.38 and 3.60 s (measured alternately, 3 cores of a busy host).
It needs cluster version 7, because an earlier worker would take an extent for a piece of the survey. S3 has its ETag, and is read as before.

**Tests.** The script, `TestCheckedReadReturnsOnlySurveyedBytes` and `TestUploadDetectsChangeThroughMapping`.
