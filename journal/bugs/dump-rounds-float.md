# A dump rounded FLOAT values

**Found by** the independent model tester of clients: `dump_rounds_float`.

**Symptom.** 1234567 and 1234568 were both restored as 1234570, or the restore failed on a unique key.

**Cause.** The text protocol prints 6 digits of a `FLOAT`, as MySQL's does.

**Fix.** A `SELECT SQL_NO_CACHE`, with which dump programs read rows and which has no other effect, prints the shortest digits that restore the value. An
assignment rounds to a `DOUBLE` first, so the few values for which that changes the result, and the greatest `FLOAT`, get the digits of their `DOUBLE`. Printing all digits
in every query would change answers that applications compare with MySQL's.

**Test.** `TestDump/round_trip`.

**Cost.** Such a `SELECT` shows more digits than in MySQL, and copies each row once more.
