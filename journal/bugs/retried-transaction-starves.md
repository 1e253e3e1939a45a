# A retried transaction starved beside small writers

- **Found by** a check for starvation that retried each transaction until it committed: `retried_transaction_starves_beside_writers`. 23a1ea9f has it too.
- **Symptom.** Beside a steady writer, 0 of about 100 attempts committed if a transaction copied two changing tables, copied one and then updated a hot row, or inserted into a range that it had read `FOR UPDATE`. In MySQL the writer waits.
- **Cause.** The [hint that locks a starved read's table](../serial-order.md#starvation) counted only the lack of a serial order, not that of a common timestamp, nor a new row in a gap.
- **Fix.** It counts all three. The two new kinds need nine failures in a row instead of three, because concurrent check-then-inserts cause them in passing, and a table lock delays unrelated writers. No guarantee depends on the hint.
- **Test.** The script, whose three transactions now commit at their tenth attempt. With two gateways, which count separately, they needed up to 19.
- **Cost.** While such a transaction holds the table, its other writers wait: their slowest statement took 90 to 132 ms instead of 31 to 52, beside a transaction of 50 ms.
- **Limits.** A client that gives up sooner fails until the gateway has counted nine. A transaction that changes and locks no row, and a conflict that a statement reports instead of a duplicate, are not counted.
  Eight clients that each run `INSERT ... SELECT MAX(n) + 1` in a transaction progress slowly, with up to 34 attempts, as in 23a1ea9f.
