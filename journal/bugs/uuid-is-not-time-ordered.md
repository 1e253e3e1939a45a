# UUID() was not ordered by time

**Found by** the independent model tester of applications. With `DEFAULT (UUID_TO_BIN(UUID(), 1))`, the order of the ids was random, and in MySQL that of the inserts.

**Cause.** The engine's function returns version 4, and MySQL's version 1.

**Fix.** Version 1, from the gateway's clock. Each value has 47 random bits for its node, since gateways may share a machine.

**Test.** `TestGateway/ordered_uuids`.

**Cost.** The values are easier to guess, and the inserts of such a key go to one range at a time instead of all.
