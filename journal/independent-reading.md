# An independent reading of the new rules

Someone who wrote none of the code read each rule against its argument.

## Defects

Four defects gave a child row without a parent. Each was reproduced on real processes, with requests that the test delayed or staged. All lie where a new rule meets a rare path of the parallel commit, which neither argument mentioned.

| Order of events | Fix | Test |
|---|---|---|
| A child's staging stalls, and it repeats its commit under a new start timestamp. Its share then conflicts only from that timestamp on, and misses the parent's deletion in between. | A sharer stages no lock. | `testShareAfterStalledEntry` |
| A child has staged its row but not its entry. The parent's deletion misses it. A reader then forces the child's commit, because the index is unavailable. | The same | `testShareWithoutForcedCommit` |
| Such a child precedes the constraint. The validation reads only the index, and the commit is forced afterwards. | The job first resolves the child's locks. | `TestNewForeignKeyPrecludesForcedCommits` |
| Likewise for a parent's deletion, if the validation finds the parent in a unique index. | The validation also reads the parent's row. | The same |

A child's insert now takes three Raft rounds instead of two: its entries, its share and its row. Not built: stage the entries beside the share, and the row only after both have succeeded. That would need two rounds again,
and a commit could be forced only if it is complete.
