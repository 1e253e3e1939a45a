# Nested views crashed the gateway, and hung or failed listings

**Found by** independent model testers: `nested_views_overflow_gateway_stack` (twice), `nested_views_block_column_listing`, `column_listing_binds_unrelated_views` and `table_listing_loads_all_view_queries`.

**Symptom.** 30 views, each within the limits, overflowed the stack, also for another account's query of `information_schema.columns`. 30 short views that each read the next twice hung that query. `SHOW TABLES` loaded the queries of all databases.

**Cause.** Each limit applied to one text, and `CREATE OR REPLACE` can deepen a chain that no statement has bound. A listing described every view before its filter applied.

**Fix.** The binder sums the depths of its open views, and counts references and bytes, at every use. A scan of `information_schema` passes its conditions on `table_schema` and `table_name` to the listing, which reads the views of one database in pages of 8 and keeps 2 MiB of them. The memory of one view's description is released before the next.

**Test.** The scripts, and `TestViewLimitsCoverWholeStatement`, which stores such chains without a check, lists and drops them.

**Cost.** A statement with over 1,000 references to views, 16 MiB of their queries or 40,000 nested operators fails. A listing of n views makes n/8 requests.
