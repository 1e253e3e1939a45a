# Index drops never ended, and a build failed after its backfill

Found by an independent model tester: `refused_index_drop_never_ends`, `drop_index_hangs_after_new_foreign_key`, `overtaken_index_drop_never_ends` and `concurrent_builds_replace_implicit_index`.

**Symptom.** A drop that a foreign key refused, or that lost one of its indexes to another drop, stayed active and blocked later changes. Of two builds that superseded one implicit index, the slower failed.

**Cause.** A refusal asked for a rollback, which a drop does not have. A step added a removed index to the table again. A superseded index counted as one that the statement had named.

**Fix.** Any failure before the first version ends the drop. A step publishes only the indexes that the table still has. A superseded index is dropped if it is still public, under any name.

**Tests.** The scripts, `index_drop_on_parent_of_many_tables_never_ends`, whose drop now fails at the limit of an etcd transaction, and `TestOperationPairs`.
