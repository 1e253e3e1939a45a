# Session time zones

`SET time_zone` accepted only UTC, so a client that sets another offset on each connection, as Sequelize does with `timezone`, could not connect.
The constraint: an index entry, a generated column and a `CHECK` must not depend on the session that writes the row. In MySQL they do.

## Where to convert

| Option | Outcome |
|---|---|
| In the table's reader and writer, so that slots hold local times | Not built. Local time is not injective: an `UPDATE` would write back another instant for a row in the repeated hour, and each key bound, foreign key and block scan would need a conversion. |
| By type: a `TIMESTAMP` is UTC wherever it is, and a call converts it to a `DATETIME` when it becomes an operand | Chosen. Storage, keys and block scans are unchanged, and a session in UTC binds the same expressions as before. |

An expression keeps the zone under which it was bound, and a definition is bound without one. `DATE(ts)` in a session outside UTC thus has another tree than the key `((DATE(ts)))`, and cannot match it.
`FROM_UNIXTIME` and strings with an offset have no such operand, so `equivalence.go` compares their zones.

## Keys

The conversion hides the column from the choice of a key. Translating the constant instead, as MySQL does for a key, would change answers: in New York, `at = '2024-11-03 01:30:00'` matches two instants in MySQL's scan.
So the predicate stays, and implies a bound on the bare column, from the smaller or the greater of the zone's offsets a day before and after. The bound is exact except near a transition, where it reads one more hour.
`IN`, `OR` and joins imply no bound yet.

## Checks

`testdata/session_zones.sql` has the results of MySQL 8.4.2. It found two mistakes of the first version: `MIN` and `MAX` returned UTC under the type `DATETIME`, and a literal with an offset passed through local time, which lost an hour.
A wrong guess was that MySQL copies a `TIMESTAMP` exactly in `INSERT ... SELECT`; it takes the first occurrence of the repeated hour. The exact copy was kept.

Once, random instances of the matrix's templates were compared under `America/New_York` (measured):

| Operand | Equal | Error on both | Rejected here | Different |
|---|---|---|---|---|
| A `TIMESTAMP(3)` column | 919 | 217 | 122 | 8 |
| A text column with an offset | 1,061 | 194 | 11 | 0 |
| A literal with an offset | 1,056 | 201 | 9 | 0 |

The 8 are of kinds that also differ in UTC: the last digits of trigonometric functions, and the trailing zeros of `ABS` of a date.
