# Aggregates differed from MySQL, or between rows and blocks

**Found by** an independent model tester: `grouped_values_differ_from_mysql` and `block_scan_changes_extreme_string`.

**Symptom.** A mean of quotients under `GROUP BY 'x'` differed in the fifth digit. Under `GROUP BY`, `SUM` lost the sign of -0 and `MIN` the padding of the year 0. `CONCAT(id) IS NULL` was `false` in JSON. On blocks, `MIN` and `MAX` returned another of several equal strings.

**Cause.** The model of MySQL's temporary tables counted a constant key, and covered only decimals. MySQL declares most functions nullable. The threads of a block scan merged their results in any order.

**Fix.** Constant keys are ignored. In such a table, a sum starts with its first value and an extremum of a `YEAR` is padded. A list names the functions that MySQL declares `NOT NULL`; 190 calls were compared (measured). An extremum keeps the position of its row.

**Test.** The scripts, and `testdata/grouped_values.sql` of `TestGateway`.

**Cost.** None. The last digits of a sum of doubles still depend on the order of the rows, as in MySQL.
