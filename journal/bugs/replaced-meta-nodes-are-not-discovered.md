# Replacing all meta nodes stopped the cluster

Found by the independent model tester of the operator's tools: `replaced_meta_nodes_are_not_discovered`.

**Cause.** Clients listed the members every 30 s, and three replacements take 15 s. The stores and gateways then knew only removed addresses.
An empty meta node also joined only if `--join` named the leader.

**Fix.** A meta node writes its address to a key that every client watches, before it reports that it is ready. A starting member also asks the voters that its peers name.

A node that is paused or cut off while all members are replaced [asks the stores](paused-node-misses-replaced-meta.md).

**Test.** `TestClientFollowsReplacementOfAllMembers`.
