# An oversized row took five times its size before error 1118

- **Found by** running the documented limits at multiples of their values.
- **Symptom.** A row of four values of 64 MiB took the gateway to 1,311 MiB under a limit of 512 MiB (measured).
- **Cause.** Only the finished tuple was checked. Each field kept the buffer that the next one outgrew.
- **Fix.** `INSERT` and `UPDATE` stop once the fields exceed what any tuple may hold. The peak is 581 MiB.
- **Cost.** An upsert of a row of over 64 MiB ([at first 17 MiB](large-row-blocks-changes.md)) fails even if it would have updated a duplicate with other values. The size in the message is a lower bound.
- **Test.** `TestDocumentedLimits/oversized_row`.
