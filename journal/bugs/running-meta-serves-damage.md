# A running meta node served damage to its file

Left open by [the comparison of hashes](damaged-meta-member-serves.md), and reproduced by the model author of the known-issue tests: `running_meta_serves_damage`.

**Symptom.** One bit of a column's default flipped in the file of a running meta node. A gateway loaded the table from it, and stored the wrong default.

**Cause.** etcd reads values from its memory-mapped file. The members compared their keys only every 30 s, and two that differed both kept serving.

**Fix.** A member keeps in memory a checksum over the key, value, revisions and lease of every pair. It gets them from the scans that a peer
has confirmed, and from the events of applied writes. Reads, watch events, the keys of a transaction's conditions and lease renewals are checked
against them. A mismatch sends the client to another member, and starts a comparison at once.

A checksum inside each value lost: it changes the format, and covers neither the revisions nor the values that a release has written.

**Cost.** One map entry per version that etcd retains, one hash per returned pair, and one local read per condition. None was timed. A watch that resumes
on a restarted member may list its keys again.

**Tests.** `TestRunningMemberServesNoDamagedPair`, `TestChecksumLastsUntilItsPairIsCompacted`.

## The reads that etcd makes for itself

Found by reading, and reproduced on three members in one process. An attempt through `DROP USER` on real processes showed nothing, probably because
gateways also read the damaged key, which sends them to another member.

| Damage | What a client saw |
|---|---|
| The revision of a key in a condition | The member skipped an acknowledged transaction, and a linearizable read there missed its write. |
| A key, while a watch catches up | The watch omitted the event. |

A range read cannot omit a key, since etcd takes the keys from an index in memory.

**Fix.** We had assumed that a check there needs a fork of etcd. Its store is an interface in an unexported field, which reflection can replace before the
server starts, and the store accepts any backend. That backend prefixes each record with a CRC-32C of its revision and contents, as an unknown protobuf field.
Records of earlier formats get theirs at the first start. When etcd reads a damaged record, the member stops serving and cancels its watches before the read returns.
It keeps voting, and exits once a majority of intact peers has answered. Each comparison also checks all records, including those of replaced pairs.

A hook in etcd's logger would have needed no reflection, but runs only after the watchers have seen the write.

**Cost.** Five bytes per version, one rewrite of all records at the upgrade, a second build of etcd's index at each start, and one pass over the file per
comparison. None was timed. A new version of etcd must keep five field names, or every test of the package panics. Damage to a replaced version now also
makes a node rejoin, and until then it confirms no restarted peer. A sole meta node that restarts with a damaged record waits for `recover-meta`.

**Limit.** etcd's tables of leases and members have no checksums. A start [checks them otherwise](damaged-etcd-tables-pass-for-intact.md).

**Tests.** `TestMemberThatOmitsTransactionServesNoRead`, `TestWatchDoesNotOmitEventWithDamagedKey`, `TestRecordChecksumsFromUpgradeToRecovery`.
