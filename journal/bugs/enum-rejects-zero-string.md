# An ENUM rejected the string '0'

**Found by** the fuzzer, with seed 11000360: a strict `UPDATE` failed with 1265 where MySQL stores the empty error value.

**Cause.** MySQL reads a string of up to five digits as a position and accepts 0, although it rejects the number 0.

**Fix.** Statements do the same. An import still rejects the value.

**Test.** `TestGateway/assignments`.

Seed 11000380 of that run is no bug. `SELECT DISTINCT 0 * d` returns 0 or -0 for those equal values, depending on the index, and so does MySQL 8.4.2.
