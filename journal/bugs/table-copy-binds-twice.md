# `CREATE TABLE ... SELECT` took its columns from another definition

Found by an independent model tester: `table_copy_uses_other_definition`, `past_copy_uses_current_types` and `gateway_restart_leaves_copy_table`.

**Symptom.** A copy of `AS OF` rounded the recovered values to the current type. A copy that waited for a lock exchanged two columns. A stopped gateway left the internal table behind.

**Cause.** The source was resolved three times by name: for the result, for the column definitions and for the `INSERT`. Only the connection dropped the internal table.

**Fix.** The definitions come from the bound plan. The `INSERT` compares the id and the switch timestamp of each source with that plan before it reads, and the copy starts again if one differs.
One binding cannot serve both, because the `CREATE TABLE` between them must hold no schema lease.
The internal name is claimed under an etcd lease, and any gateway drops a table whose claim has ended. An expired lease proves nothing, so that drop is conditional on the random name: either it or the final rename fails.

**Cost.** A copy takes one etcd lease. A table that an earlier release left has no claim, and stays until `DROP TABLE`.

**Tests.** The scripts and `testdata/table_copy.sql`.
