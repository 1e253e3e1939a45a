# Propagating constants through join equalities

**Problem.** TPC-C's `warehouse JOIN customer ON c_w_id = w_id WHERE w_id = ? AND c_d_id = ? AND c_id = ?` took as long as a scan of all customers.
The key of `customer` starts with `c_w_id`, for which the statement has no constant.

**Design.** Before a join is ordered, `propagateConstants` adds `b = value` for `a = b AND a = value`, transitively, within one group of inner joins.

- The new comparison is the bound one with its column replaced, so it converts the value in the same way. Binding it again would apply the rules of the other column's type.
- The columns must be integers, or have one type and collation, and the constant must be compared in their order. `'1'` equals `'¹'` as text, but only one equals the number 1. MySQL 8.4.2 loses that row.
- The estimates skip an equality of two such columns, whose selectivity would count twice.
- An inner table used to be hashed at once if outer values did not change its path. A propagated constant would always cause that, and so read all matches under `LIMIT`. The cost rule decides instead.

**Measured.** 4 warehouses, 40 districts and 120,000 customers of 300 bytes; a default local cluster on 10 cores of a Xeon VM whose other cores and disk were busy.
One connection sent text statements with random ids. Each figure is the median of 15, in milliseconds; the two binaries alternated three times.

| Query | e32f08a5 | With propagation |
|---|---|---|
| The join above | 768, 706, 712 | 1.13, 1.23, 1.19 |
| The same with `c_w_id = ?` written out | 1.16, 1.12, 1.03 | 1.14, 1.17, 1.07 |
| The same through `district` | 1.66, 1.55, 1.48 | 1.44, 1.45, 1.26 |
| `district JOIN customer ON c_w_id = d_w_id WHERE d_w_id = ? LIMIT 10` | 2.44, 2.39, 2.23 | 1.54, 1.41, 1.37 |
| The same with `STRAIGHT_JOIN` | 2.43, 2.46, 2.37 | 2.47, 2.30, 2.29 |
| `COUNT(*)` of one warehouse's districts joined with their customers | 741, 838, 878 | 212, 223, 255 |

TPC-C itself was not run. `test/differential -seed 31000000 -seed-count 80` found no difference in about 76,000 statements.

**Not done.** Lists and ranges do not propagate, and nothing propagates into the `ON` of an outer join, whose lookups get the outer row's value anyway.

**Test.** `TestGateway/propagated_constants`.
