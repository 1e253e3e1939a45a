# SHOW VARIABLES panicked if one variable was unreadable

**Found by** an intermittent failure of `TestEngineQuerySuites`. Every `SHOW VARIABLES` gave error 1105.

**Cause.** The listing bound `@@index_build_max_rows_per_second` through the engine, which dereferences nil if the read from the meta nodes fails. The definition is global to the process, so in tests it could belong to a stopped cluster.

**Fix.** The listing reads the value through its own executor, and shows NULL with a warning if that fails.

**Test.** `TestShowVariablesIgnoresFailedValueFunction`.

**Not fixed.** While the meta nodes are down, the listing waits up to 10 s, and a `SELECT` of that variable is still bound by the engine.
