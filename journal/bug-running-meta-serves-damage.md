# A running meta node served damage to its file

Left open by [the comparison of hashes](bug-damaged-meta-member-serves.md), and reproduced by the model author of the known-issue tests: `running_meta_serves_damage`.

**Symptom.** One bit of a column's default flipped in the file of a running meta node. A gateway loaded the table from it, and stored the wrong default.

**Cause.** etcd reads values from its memory-mapped file. The members compared their keys only every 30 s, and two that differed both kept serving.

**Fix.** A member keeps in memory a checksum over the key, value, revisions and lease of every pair. It gets them from the scans that a peer
has confirmed, and from the events of applied writes. Reads, watch events, the keys of a transaction's conditions and lease renewals are checked
against them. A mismatch sends the client to another member, and starts a comparison at once.

A checksum inside each value lost: it changes the format, and covers neither the revisions nor the values that a release has written.

**What remains.** etcd itself reads the file in two more places, which have no hook. A follower applies a transaction by the revisions in its own file,
and a watch that catches up selects its events by their stored keys. Damage to those few bytes can make that member omit a write until the next comparison.
`etcdserver.NewServer` constructs its store itself, so a check there needs a fork of etcd. None was tried.

**Cost.** One map entry per version that etcd retains, one hash per returned pair, and one local read per condition. None was timed. A watch that resumes
on a restarted member may list its keys again. A sole meta node refuses a damaged key until it restarts, and then trusts its file.

**Tests.** `TestRunningMemberServesNoDamagedPair`, `TestChecksumLastsUntilItsPairIsCompacted`.
