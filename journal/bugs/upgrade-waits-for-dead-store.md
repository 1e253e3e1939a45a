# An upgrade from 22dcf4d waited for a dead store

Found by the independent model tester of the operator's tools: `upgrade_waits_for_dead_store`.

**Symptom.** A cluster that served beside a dead store was upgraded as the changelog said. The ranges of that store were then unavailable.

**Cause.** A disk of format 2 records neither its last process nor a clean stop, so nothing distinguishes it from a copy that lacks a write which only the dead store holds.
22dcf4d is unavailable after the same stop and start too.

**Fix.** None in the code, since waiting is the only sound answer. The upgrade steps now start or remove every dead store first.

**Test.** The tester's script passes with `remove-node` before the stop. It needs the binary of 22dcf4d, so it is not in the repository.
