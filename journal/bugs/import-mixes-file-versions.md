# An import mixed two versions of a file

An independent model tester overwrote a `file://` source in place and restored its modification time, as `cp -p` does. The table got rows of both versions.
When a store was lost too, the rescan gave the index other rows than the table.

**Cause.** A file's version was its size and modification time.

**Fix.** Every read also compares the status change time, which no writer can set. So does the check after an upload. The time is a new field that an earlier worker ignores; putting it in the version would have made that worker fail every import.

Checksums per chunk were the alternative. They prove that two reads of a chunk agree, but not that two chunks belong to one version, unless the whole file is read twice.

**Cost and limits.** `chmod`, `chown` or a new hard link now rolls the import back. A write that updates no time needed [checksums after all](import-misses-untimed-change.md).

**Tests.** `TestRestoredModificationTimeHidesNoChange`, `import_mixes_versions_of_changed_file`, `import_rescan_makes_index_differ`.
