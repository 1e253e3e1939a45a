# Renaming a referenced column failed if a child table had a child

- **Found by** an independent model tester (`referenced_column_rename_fails_with_grandchild`).
- **Symptom.** A panic (1105), or a false 1235 or 1829, without effect.
- **Cause.** `checkChildren` applied the parent's change to every table of the switch, so also to the columns of a child that only follows the new name.
- **Fix.** The change applies only to the table of its target.
- **Test.** The script.
