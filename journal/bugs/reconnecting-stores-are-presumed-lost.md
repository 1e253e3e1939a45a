# Stores were presumed lost as they reconnected

Seen by the independent model tester of fault histories.

**Symptom.** Two meta nodes were cut off for longer than `--store-lost-timeout`. When they returned, four of six healthy stores were presumed lost.

**Cause.** A leader presumes nothing while fewer than two stores are alive, but that time counted. The first two stores to reconnect expired the timeouts of all others.

**Fix.** After such a period, or a pause of the leader, the stores get 30 s to reconnect, or `--store-lost-timeout` if that is shorter.

**Cost.** The repair of a dead store can start that much later.

**Test.** `TestStoresThatReconnectAfterIsolationOfMetaAreNotPresumedLost`, in which four of six were presumed lost without the fix.
