# A gateway that is cut from meta and a table that has lost rows

`accept-old-disk` can admit a disk that has only a part of a table. It renames the table and writes a mark, which fails older readers.
A gateway learned of the mark from its watch, so one that was cut from meta [still read the partial rows](bugs/open-transaction-reads-incomplete-table.md).

## Options

None was measured; they differ in what they cover.

| Option | Why not |
|---|---|
| Ask meta in each read of an old transaction | Every such reader waits during any outage of meta. |
| Ask meta after each new connection to a store | It misses a read through a relay. |
| The store rejects old timestamps in unsealed ranges | `AS OF` could no longer read the renamed table, and the store would have to persist the time of its admission. |
| **A bound on the age of the gateway's knowledge** | Chosen |

## The rule

A gateway reads all marks every 2 s, with a linearizable request. After each read of rows, it uses those marks only if that request began less than 10 s ago, and otherwise repeats it.
`accept-old-disk` admits the store 11 s after its leader first saw the newest mark.

**Argument.** Take a result that is used without the mark. Its request for the marks began before the mark was written, and less than 10 s before the check, which follows the result.
The store was admitted over 11 s after the mark, so it did not serve that result. A pause only ages the marks. A new meta leader or a repeated command waits again, since it finds the same tables.
The rule assumes that two monotonic clocks differ in rate by under a tenth, and that the gateway's clock runs while it is paused. A suspended virtual machine may violate that, and the restart of all nodes that the runbook requires covers it.

**Cost.** One small read of meta per gateway every 2 s. An open transaction's reads wait once meta has been unreachable for 8 to 10 s; no new transaction can start then anyway.

**Tests.** `isolated_gateway_reads_incomplete_table`, and `TestIsolatedReaderFailsAfterIncompleteMarkDelay`. The latter fails without the bound of 10 s. The script fails without the wait of 11 s. The simulation accepts no loss.
