# A very long retention made tables unreadable

**Found by** the independent tester of storage: `long_retention_destroys_reads`.

**Symptom.** With `--gc-retention 876000h`, the safe point became about 2^64, and every written table then refused all reads.

**Cause.** `keys.AddDuration` wrapped around when the retention exceeded the time since 1970.

**Fix.** It saturates at 0, so nothing is collected. A negative retention was already rejected, so the safe point cannot exceed the
current timestamp. A range that has already stored the wrapped safe point is not repaired.

**Test.** `TestAddDurationSaturatesAtZero`.
