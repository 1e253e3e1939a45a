# Views

CH-benCHmark's Q15 and the dumps of many applications create a view, which was error 1235.

## Storage

| Option | Outcome |
|---|---|
| A `pb.Table` without keyspaces, with versions and schema leases | Not built. Every reader of the table list (jobs, backups, the recovery of old meta data) would need to skip it, and no stored data depends on a view's version. |
| A key in the gateways' mirror of the catalog | Not built. A mirror lags, so a replaced view would still be served after the statement had returned, unless leases were added. |
| One etcd key, read linearizably after a name has matched no table | Chosen. A statement on tables pays nothing. |

A view costs round trips to etcd, and its plan is not cached. A point `SELECT` took 4.1 to 4.7 ms through a view and 0.9 to 1.1 ms on its table
(measured: three medians of 300 alternating statements from one client, on a local cluster on a busy 32-core host). A cache under a lease, as for accounts, is untried.

In `test/peers -features` it took 13 times as long as in MySQL, the largest ratio of any query. A statement first requested a lease on a table of that name, and a gateway makes one such request per name
at a time, so its sessions queued. In an experiment, a gateway remembered which names were views, and read their key first. That read was still linearizable, and an absent key led to the request for a lease.
The shortcut was not used for `AS OF`, or if the transaction had used a table of that name. 16e70fcd removed it, because it was not fully tested.

| Point reads per second; three alternating runs of 1 s at a load average of 90 on 32 cores | 1 client | 32 clients |
|---|---|---|
| Lease request first | 33, 35, 33 | 91, 103, 107 |
| Known views first | 64, 44, 57 | 326, 499, 658 |

Tables and views share names. Creating either requires, in one etcd transaction, that both keys are absent and that the name's release key is unchanged.
`DROP VIEW` rewrites that release key, so a delayed attempt of an earlier `CREATE` cannot apply. After a lost reply, a random token in the value tells whether the write was this call's.

A backup lists the views just after it takes its snapshot, not at it, as it does the accounts.

## Binding

A reference is bound as a derived table that sees no name of its statement, under the definer's account and the stored collation.
The first design kept the written text, with `*` expanded, and hid the columns that a table gained later. That missed dropped columns and did not survive a dump; [canonical-view-text.md](canonical-view-text.md) replaced it.

The engine's own views were not used: it binds them with its analyzer, which plans nothing else here. It sees a view as a table without rows, and `introspection/views.go` corrects its listings.

## Checks

`testdata/views.sql` has the results of MySQL 8.4.2. Once, the 342 successful queries of 15 other scripts were also run through `CREATE VIEW` (measured):

| Outcome | Queries |
|---|---|
| Equal to the direct result | 308 |
| Rejected for a duplicate column name or a variable, as MySQL does | 23 |
| Error 1235 (`CURRENT_USER`, `FOR UPDATE`, `SQL_CALC_FOUND_ROWS`, a quotient) | 4 |
| `FOUND_ROWS()`, which the comparison itself changes | 5 |
| Other digits of a quotient, by the rules for a derived table; not compared with MySQL's view | 2 |

The script also showed that the parser rejected a whole query in parentheses, which is now accepted.

Not built: writes through a view, and locking reads of one.
