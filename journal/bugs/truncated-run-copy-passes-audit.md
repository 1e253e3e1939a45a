# A truncated run passes the audit (open)

Found by an independent model tester: `truncated_run_copy_passes_audit`. 23a1ea9f has it too.

**Symptom.** A store returns with a truncated run, and the intact copy that had replaced it is deleted. Another store's death then repeated up to 335,183 rows.

**Cause.** The audit reads only a file's first byte.

**Not tried.** Check the size and the checksum before a deletion, or always delete the returned store's copy.
