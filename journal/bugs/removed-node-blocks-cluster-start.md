# A removed node blocked `cluster start`

**Found by** the independent model tester of builds and tools. After `remove-node --join`, or a crash at the end of `remove-node --dir`, every `cluster start` failed and stopped all nodes.

**Cause.** A regression of the rule that a removed node stays removed: `cluster.json` still listed it, and its exit counted as a failed start.

**Fix.** `cluster start` finishes the removal in `cluster.json`. It recognizes the case by the empty file `removed` in the node's data directory, since the exit status of a detached process is unknown.

**Incomplete fix.** The first version read the node's last log lines, which the independent model tester of that fix hid with `--log-level`.

**Test.** `TestRemovedNodeJoinsAgainOnlyOnRequest`, in which a start of the cluster replaces the direct edit of the manifest.
