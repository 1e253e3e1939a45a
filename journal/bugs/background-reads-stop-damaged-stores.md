# Background reads stopped damaged stores, and the scrub omitted value blocks

**Found by** a model that compared the store's assumptions with Pebble's source.

| Symptom | Cause | Fix |
|---|---|---|
| The scrub missed 129 of 200 bit flips in a table with four versions per key. It also removed the marker that a failed read had left. | `ValidateBlockChecksums` omits the value blocks, which hold a key's older versions. | The scrub reads them too. |
| With one flipped bit in the properties of a table that no client read, two of three stores exited at every start. | Pebble collects the statistics of all tables after a start, and only [compactions](compaction-stops-damaged-stores.md) were exempt from the exit. The tests had disabled the statistics. | Every goroutine of Pebble is exempt. So are the other readers that would recur after a restart: the store's periodic maintenance and estimates of disk usage. |
| The same, if that table was the last one of delta | It also held inline files, which every start lists. | Tables end at both bounds of delta. An older table keeps its keys until its next compaction. |

A garbage collection now continues to run after a failed read, so it must never take one for an absent record. `TestFailedReadDuringCollectionChangesNoRow`
fails each of its reads in turn. A request or a Raft entry that meets the damage still ends the process.

**Tests.** `TestScrubFindsDamageInValueBlocks`, `TestStoreStartsAndRunsWithUnopenableTablesOfDelta`.
