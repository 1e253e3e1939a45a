# A predicate beside an aggregate became a JSON boolean

**Found by** the fix for [a subquery's predicate](subquery-predicate-becomes-json-boolean.md). `JSON_ARRAY(n > 4, COUNT(*))` was `[true, 1]`, and in MySQL `[1, 1]`.

**Cause.** If a call contains an aggregate or a window function, MySQL moves its other non-constant arguments to hidden columns.

**Fix.** `markJSONPredicates` marks those arguments in the select list.

**Wrong guess.** That it applies to every predicate over columns. `[NOT] EXISTS`, and `IS NULL` of a `NOT NULL` column, stay booleans.

**Fixed [later](aggregates-differ-from-mysql.md).** MySQL declares most calls of `NOT NULL` columns nullable, such as `CONCAT(id)`.

**Test.** `TestGateway/json_predicates`.
