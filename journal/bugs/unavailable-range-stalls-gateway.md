# Statements for an unavailable range stalled their gateway

- **Found by** an independent model tester (`unavailable_range_stalls_gateway`), after [the fix for lock waiters](waiters-hold-admission-slots.md).
- **Symptom.** Each of 900 inserts into a range without a quorum delayed an insert into a healthy table by 50 ms.
- **Cause.** Such a statement kept its admission slot until a credit freed it, because a failed attempt alone does not distinguish an outage from [overload](../overload.md).
- **Fix.** The client remembers since when each store and range has failed all attempts. After 2 s for a majority of a range's voters, or 5 s for the range, a statement
  frees its slot before its attempt. So does one that queues at its gateway behind a retry that has held the row for 2 s. A range that reports overload counts as available.
- **Tests.** `TestRequestInOutageBeginsWait`, `TestWaiterBehindStalledHolderBeginsWait`. On a busy host, the healthy insert took 5.8 s after the stores were killed, 6.0 s after
  they were paused, and 2.5 s with all waiters on one row.
- **Cost.** The stall remains during those first seconds. The waiters are not admitted again, so they run together when the range returns. Goodput under overload was not measured again.
