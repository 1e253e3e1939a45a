# Time parameters that 3bddb47 accepted were rejected

**Found by** a review of compatibility with 3bddb47. Since 2f2520d, `time_column IN (?, ?)` and `CAST(? AS TIME)` with `'09:00:00'` were error 1235.

**Cause.** The rejection was deliberate, because MySQL gives other results. But MySQL 8.4.2 contradicts itself. The table holds 09:00:00 and 09:30:00, which are also the values of the lists:

| Expression | Literals | String parameters | `TIME` parameters |
|---|---|---|---|
| `a = ? OR a = ?` on `TIME`, `TIME(3)` or `TIME(6)` | Not run | 2 rows | 2 rows |
| `a IN (?, ?)` on `TIME`, with or without an index | 2 rows | No row | 2 rows |
| The same on `TIME(3)` | 2 rows | No row | No row |
| The same on `TIME(6)` | 2 rows | 2 rows | No row |
| `CAST(? AS TIME)` of `'09:30:00'` | 09:30:00 | 09:30:00 | Not run |
| The same of `'09:00:00'` or `'10:11:12'`, which also parse as dates | That time | 00:00:00 | Not run |

`NOT IN` returns the rows that `IN` misses, and `TIME_FORMAT` behaves as `CAST` does.

**Fix.** Such a parameter gives the result of the literal, as in 3bddb47. In `CAST` and the time functions, an ambiguous value without a colon, such as 90000, stays rejected.

**Test.** `TestGateway/mismatched_parameter_types`.
