# An import took an error for the end of its input

Independent model testers showed two ways to exit status 0 without some rows, and a third in which a URL matched too much.

- **A broken S3 response at the boundary of a zstd frame.** `rangeReader` returned `io.ErrUnexpectedEOF`, which the decoder turns into `io.EOF` at the start of a frame.
  It now returns no error that is or wraps an EOF, and the end of the text counts only if no request has failed.
- **An unreadable directory under `*/*.csv`.** `filepath.Glob` ignores I/O errors. The listing now walks the pattern itself, and fails for every entry that may be or hold a match and cannot be read.
  That includes a symbolic link without a target, as on an unmounted volume, and a pipe.
- **`%2A` was a wildcard,** because the pattern was built from the decoded path. Backups at such a URL failed, and an import loaded another directory. The raw path is now split at `*`.

**Tests.** `TestBrokenResponseIsNeverTheEndOfInput` breaks the responses at every offset of a file in each codec, with each kind of error. Also `TestListingFailsForUnreadableMatch`,
`TestEscapedAsteriskIsNoWildcard`, `broken_s3_response_truncates_zstd_import`, `unreadable_directory_truncates_import` and `escaped_asterisk_matches_other_backups`.

**Stalls.** `TestStalledImportReadsOneWholeVersionOrFails` stalls a response around the end of each frame, for each codec and both kinds of URL. The response then continues, or the client's idle timeout ends it,
with or without a change of the source. It found no bug. Without the check of a file's version 66 cases fail, and without the idle timeout the test hangs. An S3 server of the test withholds the bytes; the read of a file, which has no timeout, pauses between two reads of one descriptor.
