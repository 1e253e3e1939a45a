# A second reading of cluster version 8

Another model that wrote none of the code read six rules at commit 5534fb31, and tried what [the first check](checks-of-version-8.md) had left out.
It found no lost write and no wrong answer. Each trial ran once on real processes, on 4 cores of a shared host, without faults or a control. The scripts are not in this repository.

| Rule | Result of the reading | Trial | Not reached |
|---|---|---|---|
| [A row with its lock](explicit-transactions.md) | Each move to a later timestamp confirms the used rows. A failed confirmation persists for the statement, even if a caller drops the error. | 4,157 transactions of 6 clients on 2 gateways, each a transfer and a write under a unique or foreign key: no wrong sum, orphan or duplicate. After an import or a restore since the kept timestamp, 10 of 10 statements got error 1213. | Leader changes; the store's early answer to the next holder was not read |
| [Prefetched `AUTO_INCREMENT` blocks](control-traffic.md#auto_increment-blocks) | The write needs the table's revision and the counter's, and never creates a counter. A reset gives the gateway another sequence. | 411,568 rows through 2 gateways, beside 26 rewrites, 7 resets and 7 truncations: no error, and the exact count in the table that was not truncated. In 5 drops and restores under inserts, none of the 500 lowest ids was issued again. | A forced write between a move's read and its commit. A duplicate that the gateway skips would not have shown. |
| [Peer timestamps](bugs/proved-restart-waits-for-dead-store.md) above 32 stores | A missing timestamp only requires the recovery. That is safe, but the fixed wait for a dead store can recur, which is now a [known issue](../docs/known-issues.md). | None | Any run above 32 stores |
| Substituted keys | They rely on a generated column refusing a value that it cannot hold. It does, also under `IGNORE`, an empty `sql_mode` and a narrowing `MODIFY`. | 1,884 equal pairs of `FORCE INDEX` and `IGNORE INDEX`, 956 with rows: overflows, trailing white space, zero dates, outer joins. 96 more, 93 of them through the index, after cascades, `ON UPDATE` and changes of a column's type or collation. | MySQL as the reference; stored values that d859ed1e computed |
| A restore into an unfinalized cluster | It is gated: the manifest has the version of its cluster, read after the definitions. The writers of the wide layout check the gate themselves. | A backup with an index of encoding 3 was refused with the advice to finalize. | A backup that overlaps the finalization |
| [The wait for incomplete marks](incomplete-marks.md) | A repeated request finds the renamed tables and waits again. Scans, lookups, probes, joins and block scans check the marks after each read. | None; the first check gave it [a test](edited-fault-tests.md#since-d859ed1e). | A meta failover during the wait |

## Leads from reading

- Wrong guess: that `recover-meta` can lose the write of a prefetched block, which its gateway then uses. Gateways restart after a recovery.
- A table that is already named `incomplete_ID` gets no new mark. If it is rewritten, and a second old disk has a part of that rewrite, its open readers do not fail. They already use that name. This was not reproduced.
