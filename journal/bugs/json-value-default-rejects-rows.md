# A default with JSON_VALUE rejected rows that 3bddb47 accepted

**Found by** the independent model tester of the SQL fixes. `DEFAULT (CONCAT(latin1_column, JSON_VALUE(...)))` gave 3854 for other characters. A simple `CASE`, or a list with NULL or another character set, gave 1235 for every row.

**Cause.** [The lower coercibility](json-value-overrides-column-collation.md) converts the text to the column's character set, and gives the pairs of a list different collations.

**Fix.** After 3854, the default is evaluated as a `CHECK` is, in utf8mb4, so only rows that failed are affected. Those lists use one merged collation; 1,620 were compared with MySQL 8.4.2, and no answer differs.

MySQL rejects such a `CONCAT` over latin1, and over utf8mb3 stores `?`. The value here keeps the character, as 3bddb47 did.

**Test.** `TestGateway/json_value_collation`.
