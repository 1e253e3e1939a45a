# Concurrent row lookups exhausted a store's memory

Reproduction: `index_reads_exhaust_store_memory`.

**Found by** the independent tester of limits. 150 queries through an index on 400 rows of 100 KB took a store above 2.5 GiB in 4 s.

**Cause.** One `Get` may return 48 MiB, and a connection ran up to 8,192 at once.

**Fix.** A `Get` of many keys needs one of three slots of the store before its response passes 1 MiB, and holds it until the response is
queued. After 250 ms without a slot it is refused as overloaded, which the gateway retries with a backoff.

**Cost.** In the reproduction the busiest store peaked at 903 MiB; 384 queries succeeded in 60 s and 28 got error 1205.
Each connection can still hold 128 MiB of queued responses.

**Test.** `TestLargeGetsNeedResponseSlot`.
