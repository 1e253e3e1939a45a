# In the hour that a zone repeats, joins, windows and `MAX` took other rows

**Found by** independent model testers: `timestamp_equality_merges_repeated_hour`, `window_orders_timestamp_by_local_time` and `repeated_hour_changes_maximum`.

**Symptom.** A join on `TIMESTAMP` keys matched two hours with each other. A window ordered by local time. `MAX` returned the latest instant, for which `=` then matched other rows.

**Cause.** Every operand became a local time, except under `MIN` and `MAX`.

**Fix.** An equality of the `TIMESTAMP` columns of two tables, `IN (SELECT ...)` and the keys of a window use instants. `MIN` and `MAX` use local times under a named zone, and on a key read on until they have left the repeated hour.

**Wrong guess.** That MySQL has one rule. In 35 queries, each on a table with and without an index (measured), it joined by instants only through a key, took the latest instant for `MAX` only from a key, and grouped by instants only when it sorted. Each construct here has one of those answers under every plan.

**Frames** (`range_frame_differs_in_repeated_hour`). MySQL sorts a window by instants, and then finds partitions, peers and the end of a `RANGE` frame by local times, so a running count can include later rows. The first fix followed the instants.
Now this does as MySQL for the ranking functions, and for counts, sums, bit operations and `FIRST_VALUE` and `LAST_VALUE` over the default frame. In 750 random queries, all that ran agreed.
With any other `RANGE` frame MySQL contradicts itself: `MAX` is NULL for a frame that has rows, and a sum of positive values is negative. That is error 1235, only for a partition whose local times are out of order.
An independent model tester asked for a running `MAX` over the default frame (`running_maximum_is_refused`). For ascending values MySQL returned 4, 7, 3, 4, 8, which first looked inconsistent.
It has a rule: MySQL reads that frame from its start for each row, and stops at the first greater local time. `findPeerEnd` does the same. Of 1,120 generated queries, only `MAX` of the sort key itself differed, which stays rejected.
MySQL loses the instants between its sorts, so [a later window](later-window-orders-by-instant.md) is in the order of local times.

**Test.** The scripts, and `testdata/repeated_hour.sql` of `TestGateway`.

**Cost.** Under a named zone, a block scan evaluates `MIN` and `MAX` of a `TIMESTAMP` row by row. A join outside UTC can now use a key.
