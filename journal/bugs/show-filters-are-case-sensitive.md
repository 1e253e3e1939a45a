# The filters of SHOW were case-sensitive

- **Found by** the independent model tester of applications.
- **Symptom.** `SHOW COLUMNS FROM t LIKE 'name'` missed the column `Name`. The same held for `WHERE`, and for `SHOW INDEX`, `TABLES`,
  `TABLE STATUS`, `DATABASES` and `CHARACTER SET`. A condition on `Value` in `SHOW VARIABLES` gave error 1105.
- **Cause.** The engine gives these columns a binary collation, and evaluates the filter of `SHOW VARIABLES` on the name alone.
- **Fix.** The gateway binds the filter itself, with `utf8mb3_tolower_ci` for the columns that ignore case in MySQL. Names of tables and
  databases do too, as everywhere else here. The reference server had `lower_case_table_names = 0`, so it did not confirm those.
- **Option that lost.** Under `utf8mb3_general_ci`, `LIKE 'e'` would find the column `é`. MySQL uses it for some descriptive columns,
  such as a table's comment, where accents remain significant here.
- **Test.** `TestGateway/show_filters`.
