# A size split ignored old versions

**Found by** the independent tester of builds and slow stores, as a lead.

**Symptom.** Size splits of a heavily updated range repeatedly cut off 288 rows of 838 KiB, and a range reached 218 MiB
although ranges split above 96 MiB.

**Cause.** A range's size counts every version in delta, but `listDeltaCandidates` weighed only the newest of each key.
With over 32 versions per key, delta yielded one candidate. The split key was then an arbitrary one of base, or there was none.

**Fix.** It weighs every version. After 30 s of updates to 20,000 rows, ranges had 12,862, 576 and 6,562 rows before the fix,
and 9,577, 5,211 and 5,211 after it.

**Regression.** A tester of that fix suspected that a range whose last row has most versions would not split. That row's bytes were added to
the candidate of the small rows before it, which was the only one. A row of at least one step is now a candidate itself.
On real processes with a limit of 4 MiB, such a range of 20 rows stayed at 9 MB before, and now splits before that row.

**Tests.** `TestSplitKeysCountOldVersions` and `TestSplitKeyIsAdjacentToRowWithMostVersions` fail without their fixes.

**Cost.** Choosing a split key reads all versions of the range. For an oversized range of one row, that repeats every 5 s until they are collected.
