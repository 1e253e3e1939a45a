# A parent's index drop rolls back a child's import (open)

Found by an independent model tester: `parent_index_change_fails_child_import`. 23a1ea9f has it too.

**Symptom.** Dropping a redundant unique key of the parent fails the import, or `ADD FOREIGN KEY`, with "table d.child was dropped". No data is lost.

**Cause, by reading.** The validator keeps the parent's old index, and the owner takes that keyspace's deletion for the child's.

**Not tried.** Create a new validator after that error from a parent's lookup.
