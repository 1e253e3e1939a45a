# Resumed watches stalled a meta failover

Found by an independent model tester: `resumed_watches_delay_meta_failover`. It fits the failover of 21 s on 300 stores.

**Symptom.** With 420,000 revisions and 1,000 watches, inserts waited 4 to 10 s after the meta leader's death.

**Cause.** A watch resumes from its last event, which is old for a quiet prefix. etcd then decodes every later revision of every key, once per 512 watches, under a lock that the new oracle's first write needs.

**Fix.** A meta node answers a watch that starts over 20,000 revisions back with a compaction. Every caller already handles that by listing its keys again.

**Options that lost.** Progress notifications would keep the resume point recent, but not for the watch that replaces the job queue's feed, and not for an older binary.
Listing after every broken stream would also reload the busy prefixes, such as the job queue on every worker.

**Cost.** After a failover of a large cluster, each quiet mirror reads its keys once.

**Tests.** The script, and `TestOnlyWatchesOfRecentRevisionsReachEtcd`.
