# Idle connections kept syntax trees outside every memory budget

- **Found by** the independent model tester of limits (`closed_prepared_statements_hold_memory`).
- **Symptom.** 20 idle connections held 755 MiB under a limit of 256 MiB, and other sessions failed with 1038.
- **Cause.** The caches of prepared statements, templates and plans were bounded per connection only.
- **Fix.** They share an eighth of `--max-heap-bytes`, at an estimated 64 bytes per byte of text. A cache that finds no
  room empties itself. The budget is not that of statements, so idle caches cannot make a statement fail.
- **Test.** `TestSessionsDoNotHarmEachOther/cached_trees`.
- **Cost.** Once the budget is used up, a connection caches only 256 KiB of each kind, and parses larger statements at each execution.
