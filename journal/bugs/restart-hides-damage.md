# A restart hid known damage from a removal

**Found by** the independent model tester of the operator's tools (`restart_hides_damage_from_removal`). After two damaged replicas had restarted,
`remove-node` gave up the stopped store with the only intact copy.

**Cause.** A store kept the names of its damaged files only in memory, and its next scrub can take hours.

**Fix.** It stores them in Pebble, and reports them in its first heartbeat. Damage that nothing has read yet still counts as intact.

**Test.** `TestDamageIsReportedAfterRestartUntilItIsRepaired`.
