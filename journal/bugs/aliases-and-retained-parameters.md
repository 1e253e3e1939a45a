# An ignored alias, and two faults of parameters

**Found by** the independent model tester of clients.

| Reproduction | Symptom and cause | Fix | Test |
|---|---|---|---|
| `information_schema_ignores_alias` | `column_name AS column_name` was named `COLUMN_NAME`, so Laravel found no columns. An alias was recognized by its spelling. | The item records that it has one | `TestGateway/system_column_alias` |
| `blob_parameter_ignores_connection_collation` | A `BLOB` parameter that is read as text had the default collation, and conflicted with the connection's literals (1267) | It has the connection's | `TestGateway/mismatched_parameter_types` |
| `cached_plans_retain_parameters` | Cached plans kept their last values, uncharged: 842 MiB for 10 idle connections | An execution with over 8 KiB of values does not use the cache | `TestCachedPlanHoldsNoLargeParameter` |

Clearing the parameters after each execution would miss the converted copies that comparisons keep.

**Cost.** A statement with over 8 KiB of values is planned each time.
