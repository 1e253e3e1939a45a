# The subquery of SET locked nothing

- **Found by** an independent model tester: `read_committed_set_subquery_loses_update`.
- **Symptom.** Under `READ COMMITTED`, `SET @balance = (SELECT ...)` and an update from that variable overwrote another client's update.
- **Cause.** `SET` read the latest commits, but InnoDB also shares those rows, at every level.
- **Fix.** In an open transaction it reads as `FOR SHARE`.
- **Test.** The script, `TestGateway/serial_order` and `TestSerialOrder`.
- **Cost.** Writers of those rows wait, as in MySQL.
