# An upsert of an existing row failed with 1869

- **Found by** the independent model tester of the transaction fixes; a regression of [the check for 1869](upsert-stores-reserved-id.md).
- **Symptom.** `ON DUPLICATE KEY UPDATE id = id` failed if another gateway had stored that row with an explicit id inside this gateway's block.
- **Cause.** Every id in the statement's interval counted as reserved for one of its rows.
- **Fix.** An unchanged id is an error only if the statement has generated it.
- **Test.** `TestGateway/id_allocation`.
