# The space check refused a rewrite of large rows that fitted

- **Found by** an independent model tester (`rewrite_of_large_rows_is_refused`).
- **Cause.** The sample was measured as the keys of a segment, whose index repeats each block's first and last key. A row of 100 KB is its own block, and counted three times.
- **Fix.** Records with a payload and a mean length of over 1 KiB are measured as a run, which has the same blocks and no index.
- **Test.** The script.
