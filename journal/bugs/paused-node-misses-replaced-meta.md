# A paused node never found the meta nodes that had replaced its own

Left open by [the discovery of members](replaced-meta-nodes-are-not-discovered.md), whose model author found it: `paused_node_misses_replaced_meta`.

**Symptom.** A gateway that was paused while all meta nodes were replaced served nothing until a restart with a new `--join`.

**Cause.** Only a meta node could name another.

**Fix.** Once every known meta node has failed, a client asks a random store for its meta addresses every 2 s. The store answers only for its own cluster id.

**What remains.** A node that has also missed the replacement of all stores, or that starts with an outdated `--join`, has no address to ask.

**Cost.** Every client follows the store list from its first call, and each node makes one call to a store per 2 s during an outage of meta.

**Test.** `TestClientLearnsMetaAddressFromStore`.
