# A crash made an import decode a compressed file from its start

Found by an independent model tester: `crash_restarts_compressed_input`. A worker that was killed every few seconds made no progress.

**Cause.** A checkpoint held only an offset in the text.

**Fix, for gzip.** A reader keeps the decoder's state at the end of a DEFLATE block about once per MiB of text: the bit offset, the window of 32 KiB, and the member's running checksum.
Each checkpoint stores the last such state with the offset and line of its next record. A new attempt starts at the nearest one of any scan of the job, so a later part of a file also continues where the earlier one has ended.
The trailer of every member is still checked. An earlier worker ignores the field.

**Cost.** Up to 32 KiB, compressed, in each checkpoint within a gzip file.

**Fix, for zstd files of several frames.** The reader gives the decoder one frame at a time, and keeps the start of one per MiB of text. A frame needs no earlier state, and its checksum is checked because a reader always starts at its beginning.
The frame's header now chooses the decoder, so a large window no longer restarts the file.

**Fix, for other encodings.** An earlier version of this entry said that the library's decoders expose no input offset. Each call of `Transform` returns one, and ends at a character.
The reader keeps such a pair of offsets per 64 KiB, and a checkpoint has the last one. Of the supported encodings, only ISO-2022-JP has a shift state, so it alone starts at its first character.

**Open: within one zstd frame** (`crash_restarts_zstd_input`). The first pass that counts rows for `AUTO_INCREMENT` has no resume points either.

No checkpoint in etcd can resume a frame. A block may copy any byte of the window, which has 2 MiB at the default level and up to 128 MiB. That window can be random, and itself a copy of the previous one, back to the first block.
So a decoder must either be given that many bytes, more than an etcd transaction holds, or follow the copies from the start. A fix with other storage is possible, and was not built:

| Option | Obstacle |
|---|---|
| The window in a file on the stores | The state also has repeat offsets and entropy tables, which the library neither exports nor accepts. It needs a decoder of our own. |
| Decompress to the stores first | That step restarts in the same way, and it takes two more copies of the text. |

**Tests.** `crash_restarts_compressed_input`, `crash_restarts_framed_input`, `TestResumedGzipReaderYieldsEachRecordOnce` and `TestResumedReaderDecodesFramesAndEncodings`.
