# A forced commit with a locked parent left an orphan

- **Found by** an independent model tester: `forced_commit_leaves_orphan`.
- **Symptom.** A transaction locked a row and inserted its child into the same table. Its gateway died during an outage of the index, the parent was deleted, and a reader then forced the commit.
- **Cause.** A sharer stages no lock, but an exclusive lock replaces the share. A staged lock that changes no value stops no reader, so the deleter did not force the commit before it searched the children.
- **Fix.** A transaction with any key that it only locks is not staged. Every row of a forced commit is then one whose reader forces it first.
- **Test.** The script.
- **Cost.** One more round trip for a transaction that has index entries and a locked, unchanged row.
