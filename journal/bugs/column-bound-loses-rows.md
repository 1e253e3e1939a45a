# A key lost rows if a bound was a column

**Found by** the differential fuzzer, on the seeds 8100067 and 8100575. Release 3bddb47 has it too.

**Symptom.** With a key on the `BIGINT` column `amount`, `WHERE amount BETWEEN low AND high` found no row if `high` was a `DECIMAL`. An `UPDATE` skipped the same rows.

**Cause.** For a list of mixed types, `checkedBound` wraps the first bound. It embedded that expression and so reported the bound's children as its own, which hid a bound that is itself a column.
The access path took it for a constant, and evaluated it before any row was read.

**Fix.** The wrapper reports the bound as its child. The other wrappers of expressions already do, or wrap no column.

Seed 8400265 showed a related fault. In `created BETWEEN 10 AND date`, the valid bound restricted the key to no rows, so the invalid one raised no error. Now neither restricts it.

**Test.** `TestGateway/column_bounds`. **Cost.** None.
