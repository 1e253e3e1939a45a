# One absent etcd key deleted a table from all stores

Found by the independent model testers of dependencies and of the operator's tools, and by the model review of the design:
`meta_bit_flip_deletes_table`, `accept_old_meta_deletes_imported_table` and `create_table_under_old_meta_deletes_table`.

**Cause.** The meta leader took "the id is allocated and has no record" as the order to destroy a keyspace. A record was absent:

- after a flipped bit in one member's file;
- after `accept-old-meta`, for the keyspaces that an import or `TRUNCATE` had given to a known table;
- after a failed `CREATE TABLE` under an old meta, whose cleanup deleted the record of that id under the current meta.

**Fix.**

- Deletion needs a tombstone as well as an absent record. The transaction that allocates an id writes both. Adoption by a table deletes
  the tombstone, and the transaction that takes the keyspace from the table writes it again.
- A keyspace with neither is orphaned, and stays until `cluster delete-orphaned-data`. The first leader of format 4 records
  the ids that were dropped before it in `meta/initial-keyspaces`.
- A new record holds its creator's random token, and the cleanup deletes only a record with that token.
- Every store keeps the current keyspace ids of the tables that were imported into or truncated. `accept-old-meta` publishes those again,
  with each index whose definition still matches.

**Rejected.** "No table descriptor names the id" as the second piece of evidence: etcd's file is ordered by revision, so the record
and the descriptor of one transaction share a page. A refusal of `accept-old-meta` for an imported table would have left its rows unreachable.

**Cost.** One etcd key of 30 bytes per dropped keyspace, for good. Each store receives the whole list of replaced tables, about 10 bytes
per table and 17 per index, whenever it changes. A store that has not yet run under format 4 has no list; the rows are then kept as orphaned data.

**Tests.** `TestAbsentRecordDoesNotDropKeyspace`, `TestKeyspacesOfFormatWithoutTombstonesAreDropped`,
`TestAcceptedOldMetaKeepsReplacedAndUnknownKeyspaces`.
