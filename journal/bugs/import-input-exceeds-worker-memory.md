# Small files took a worker far above its memory budget

An independent model tester found two.

| Input | Cause | Fix |
|---|---|---|
| One line of 30 million commas | A field costs about 60 bytes, however short it is. | A record has at most 65,536 fields, four times the columns of a spreadsheet. They are counted before any is stored. |
| zstd frames that declare a window of 512 MiB | Each reader allocated its window, outside the budget. | A window above 8 MiB takes the permit of a large row, and the reader then keeps one decoder for all its files. One above 128 MiB, the default limit of `zstd -d`, is an error. |

Any frame of a file can be the first with a large window, so the reader then decodes the file again from its start. It releases the mutex of the file's layout while it waits for the permit, whose holder may need that layout.

**Cost.** Files of `zstd --ultra` or `--long` use one core per 400 MiB of the budget. Those of `--long=28` and above must be piped to the command, which decodes up to 512 MiB.

**Tests.** `import_of_empty_fields_exceeds_worker_memory`, `import_zstd_window_exceeds_worker_memory`, `TestRecordHasLimitedFieldCount`, `TestLargeZstdWindowReservesMemoryOrIsRejected`.
