# A crash made an import decode a compressed file from its start

Found by an independent model tester: `crash_restarts_compressed_input`. A worker that was killed every few seconds made no progress.

**Cause.** A checkpoint held only an offset in the text.

**Fix, for gzip.** A reader keeps the decoder's state at the end of a DEFLATE block about once per MiB of text: the bit offset, the window of 32 KiB, and the member's running checksum.
Each checkpoint stores the last such state with the offset and line of its next record. A new attempt starts at the nearest one of any scan of the job, so a later part of a file also continues where the earlier one has ended.
The trailer of every member is still checked. An earlier worker ignores the field.

**Cost.** Up to 32 KiB, compressed, in each checkpoint within a gzip file.

**Open: zstd, and text that is not UTF-8** (`crash_restarts_zstd_input`). The first pass that counts rows for `AUTO_INCREMENT` has no resume points either.

| Option | Obstacle |
|---|---|
| The same state for zstd | It includes a window of 2 to 128 MiB, which fits in no checkpoint, and entropy tables that the library does not export. |
| Resume at frames | `zstd` writes one frame. |
| Decompress to the stores first | That step restarts in the same way, and it takes two more copies of the text. |
| Map a text offset back through an encoding | The library's decoders expose neither their input offset nor their shift state. |

**Tests.** The script, and `TestResumedGzipReaderYieldsEachRecordOnce`.
