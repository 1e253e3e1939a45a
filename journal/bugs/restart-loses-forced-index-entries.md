# A restart after a forced commit left an index without its entries

Found by an independent model tester: `restart_loses_forced_index_entries`.

**Symptom.** An `UPDATE` was forced while its index was unavailable. The row's stores restarted before the index returned, and the public index then kept the old value for good.

**Cause.** A resolve and a redo raise `RangeState.MinReadTimestamp`, but their class of command saved only the applied index and the statistics.
After a restart the bound was gone. `redoEntries` used it to tell a forced commit from an ordinary one, so it redid nothing, and the garbage collector removed the list.
The simulation missed it, because its scenario of forced commits restarts no store.

**Fix.** A replica saves its whole state whenever a command has changed anything but the statistics, whatever the command's class.

**Dropped.** `redoEntries` could redo every listed commit that has committed, to cover a replica that loses the bound in the restart that upgrades it. Such a redo would not
carry the bound to the index's range, and it hid the removal of `UncachedForcedOutcome` from the simulation. The changelog asks for a verification instead.

**Safety.** The state and the applied index are in one Pebble batch, so a crash keeps both or replays the entry. The rule uses no clock, and changes no format.

**Damage.** An index that has already lost entries stays wrong; `index verify` names them.

**Tests.** The script. The simulation compares each replica's saved bound with the one that it serves, and fails without `DurableRangeState`.
`TestEveryFieldIsCopiedAndCompared` fails for a new field of the state that the comparison omits.
