# UPDATE IGNORE did not conflict on a skipped row

**Found by** an independent model tester of clients: `update_ignore_does_not_lock_skipped_row`.

**Symptom.** A transaction skipped a row for a duplicate, another one changed that row, and both committed.

**Cause.** `Table.UpdateRow` locked a row that it left unchanged, but not one whose violation it ignored.

**Fix.** It locks both.

**Test.** `testdata/ignored_update.sql` of `TestGateway`.

**Cost.** One lock for each skipped row.
