# Inserts fail after an upgrade of many tables (open)

**Found by** the independent model tester of builds and recovery. After an upgrade from 3bddb47 of 800 or 1,500 one-row tables with a
`UNIQUE` key, 3 of 20 inserts failed with 1712 after 50 s, at a load average of 90 to 210. At about 40, all 1,500 indexes were verified in 28 s and no insert failed.

**Cause.** Four unique indexes are verified at a time, and one that a write waits for has no priority.

**Not attempted.** A priority needs a new signal from the gateways to the owner. More slots would only raise the number of tables at which it shows.
