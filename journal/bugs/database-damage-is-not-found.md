# Damage to Pebble's tables was not found, and needed an operator

**Found by** the review of the [scrub of segment files](damage-is-not-found-or-repaired.md) (`database_damage_is_not_found`).
A follower with a damaged table counted as healthy. Once a read met the damage, the store exited at every start.

**Cause.** Nothing read a follower's tables, and a store cannot know whether its disk is the last copy of a range.

**Fix.** A scrub verifies every block. It, or a failed read, creates the file `damaged`, and the store then asks meta to retire it.
Meta applies the check for an old disk: every range has a serving quorum without it. It admits one store per minute, since two would each pass beside the other.
Damage does not end the process before its registration, so a compaction cannot prevent the retirement.

**Not built.** Replacing only the affected replicas would copy less, but a table may also hold logs, votes and tombstones.

**Cost.** Up to 1.5 MiB/s of further reads on average. They use the page cache, and so miss damage below a cached page. One bad block
replaces the whole store, whose old data takes its space until an operator deletes it. All replicas of a damaged store count as damaged, so that no intact
copy is given up in reliance on them. Two damaged stores that share a range therefore still need an operator, as does a database that does not open.

**Tests.** `TestScrubRecordsDamagedTableThatNoRequestReads`, `TestOnlyOneRedundantDamagedDiskIsRetired`.
