# An interrupted import reported a failure after it had filled the table

- **Found by** the independent model tester of admitted limits (`interrupted_import_fills_table`).
- **Symptom.** SIGINT during the last commit gave "interrupted" and exit status 1, with all rows in the table.
- **Cause.** The signal cancelled the wait for a commit that had been sent.
- **Fix.** `PublishReplacement` stops forwarding the cancellation once it has found the offline table empty. A second
  signal still ends the process.
- **Test.** `TestInterruptionDuringPublicationReportsSuccess`.
- **Cost.** Without a meta quorum, the first signal no longer ends that last step.
