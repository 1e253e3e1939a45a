# Join order without statistics

**Problem.** CH-benCHmark's Q2, Q5 and Q19 took over 45 s, against 1.5 to 3.5 s in MySQL 8.4. Q19 has its join equality inside each branch of an `OR`, and ran as a cross product.
The others joined early on columns with few values, because every equality was assumed to be a foreign key. Q2's first join had 79 million rows.

**Method.** Measured, single runs on a busy 32-core host: go-tpc 1.0.7, `tpcc --warehouses 2 prepare` and `ch prepare`, three stores, a limit of 10 s.

| Step | Q2 | Q5 | Q7 | Q19 |
|---|---|---|---|---|
| Before | over 10 s | over 10 | 9.4 | over 10 |
| Conditions that follow from an `OR`; an equality without a unique key has the square root of the rows as values | over 10 | 9.4 | 4.9 | 3.8 |
| The same rule for derived tables, whose key is their `GROUP BY`; a probe costs 0.4 scanned rows, not 0.1; beam search | 4.3 | 7.6 | 4.4 | |
| MySQL 8.4 | 2.4 | 1.6 | 0.7 | 3.6 |

The last row of ours ran at twice the host's load of the others.

**Options not built.** Stored statistics need a job, and go stale. A sample at planning costs a round trip for every join, and the first rows of a key
misjudge its leading columns. The square root is wrong by large factors (447 for a column with 2 values), but it only has to rank a many-to-many join after a join on a key.

**The search.** A greedy order takes the cheapest next table, which joins small filtered tables last when they are two joins away. A beam of 8 orders finds those.
It runs only if the greedy plan costs more than the search does, so point joins pay nothing.

**Implied conditions** are added, and the `OR` stays, so only a wrong implication can change a result. They are limited to comparisons of stored columns and constants:
a top-level join equality of a `BIGINT` and a string, or of a quotient, compares differently than one inside an `OR`.
