# The cases outside the fault model

Each row of the [table](../docs/guarantees.md#fault-model) was weighed again once `confirm-disk` existed. One could be narrowed. In the others, two histories that need different results leave the same surviving state.

| Case | The two histories | Entry |
|---|---|---|
| Two disks of a range are lost | The transaction wrote one row, or also a lost one. | [Proof](bugs/unverified-unique-index-admits-duplicate.md#not-fixed-a-transaction-remains-in-part) |
| Two damaged replicas at different safe points | Either of two rows was inserted and deleted between the compactions. | [Attempt and proof](bugs/lagging-replica-cannot-repair-peer.md) |
| Meta from before a removal of stores | The absent store has continued alone, or died at the time of the copy. | [Proof](bugs/removed-stores-confirm-old-meta.md) |
| A store and meta restored after serving elsewhere | Narrowed to the case that the meta nodes have moved too: the cluster has continued, or was stopped. | [Both attempts](bugs/restored-machine-votes-with-old-disk.md) |
| `confirm-disk` on a copy, or a restored `--sync-record-dir` | A copy with its record, or the original after a power loss. Both mechanisms exist to add the fact that no disk holds, so nothing can check them. | [Argument](restart-proofs.md#an-operators-confirmation) |
| `confirm-disk` after damage to both copies of the last log frame | The frame was synced and erased, or power failed before that sync. | [Proof](bugs/damaged-last-frame-loses-write.md) |
| A virtual machine restored with its memory | The process was restored, or paused. | [Proof](bugs/restored-machine-votes-with-old-disk.md) |
| A damaged sole meta database of 22dcf4d or 3bddb47 | The value was changed by damage, or written so. The file has no checksum and no second copy. | [The salvage](bugs/damaged-record-length-prevents-recovery.md) |

The last case ends with the first start of a later release. Refusing every such survivor would turn each recovery of an intact one into a loss of the cluster.
