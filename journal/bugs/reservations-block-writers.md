# Reservations blocked healthy writers

**Found by** the independent model tester of the transaction fixes. All four are regressions of [row reservations](large-retry-starves.md).

| Script | Symptom | Cause | Fix | `TestReservations/` |
|---|---|---|---|---|
| `reservation_deadlocks_with_row_lock` | Updates of 4 of 12 rows all stalled for 2 s at a time. | A retry held a row lock while it waited for a reservation, whose owner waited for that lock. | A statement releases its row locks before it waits. | `waiter_releases_row_locks` |
| `isolated_gateway_keeps_reservations` | 1205 after 60 s on a healthy gateway | A gateway without meta kept renewing. | Each request, also of a waiter, first needs a timestamp. | `unreachable_oracle` |
| `unavailable_index_blocks_rows` | The same for a write that needs no index | The retry renewed while it waited for the index. | An outage of a range cancels the reservation. | `unavailable_range` |
| `losing_retry_blocks_writers`, and its `SERIALIZABLE` form | The same for an unrelated row | No reservation prevents inserts, so whole ranges stayed reserved for 2 minutes. | One loss with whole ranges ends the reservation, with exponential backoff. | `losses_to_inserts` |

The blocked writes of the last three now take 2.0, 3.3 and at most 3.7 s.

**Rejected.** If the holder of any row lock passed a reservation, transactions on two tables would starve it again. A timeout per attempt
would be paid once for each queued retry, whereas a known outage cancels each at once.

The table has the statements in 8 s and the slowest one. It is one run each, side by side, on a busy host.

| Connections | Without reservations | Before | After |
|---|---|---|---|
| 8 on 4 of 12 rows | 1,171; 0.7 s | 226; 4.3 s | 1,214; 0.4 s |
| 32 that `REPLACE` 3 unique values | 749; 2.3 s | 292; 3.1 s | 506; 1.9 s |
| 32 on overlapping ranges of 300 rows | 242; 7.3 s | 244; 1.7 s | 222; 1.8 s |

**Cost.** One timestamp per reservation request. A statement that always loses to inserts still fails with 1213. The row locks of a transaction's
earlier statements can delay a reservation until they expire, usually after 250 ms.
