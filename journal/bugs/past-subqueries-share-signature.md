# `ORDER BY` and `GROUP BY` took a subquery `AS OF` another time

Found by an independent model tester: `past_subqueries_share_signature`. 23a1ea9f has it too.

**Symptom.** If a select item and a key were subqueries that differed only after `AS OF`, the key got the item's value. Rows had the other time's order, and groups merged.

**Cause.** A key shares an item with the same printed form. The parser's printer shows only the table options of a reference, not the expression of its time. It also omits the direction after `ORDER BY RAND(...)`, and the escapes of a separator and of a path in `JSON_TABLE`.

**Fix.** The signature uses the printer of views, which restores those clauses, and adds each table's options and time. A parameter after `AS OF` counts by its value, so a `GROUP BY` that repeats an item with an equal time still matches it.

**Other printed identities, by reading.** `WITH ROLLUP` uses the same signature. A statement with `AS OF` has no cached plan. The rest compare a call of `SYSDATE` or the scale of a rounding.

**Test.** `TestGateway/past_subqueries`.
