# `accept-old-meta` hung running commands, and repeated job ids

Found by an independent model tester.

| Script, which is the test | Symptom | Cause | Fix |
|---|---|---|---|
| `old_meta_hangs_running_commands` | A running import, backup or restore never exited. | It tried to cancel its job without a deadline, and meta refuses such a client for ever. | The attempt ends if the cause is the replaced history. |
| `old_meta_reissues_job_ids` | Accepting one copy twice issued job 1000001 twice. | The command added a constant to the copy's counter. | It also skips a million ids for each earlier acceptance, whose number the stores' keyspace counter bounds. |
