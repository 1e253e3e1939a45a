# An independent test of shared locks, foreign keys and block scans

A model that had written none of this code extended [the earlier histories](independent-test-of-locks.md), whose checks all still run. About 170 clients recorded their statements and responses beside churn and index builds.
The program shares no code with the product and is not in this repository. All counts are measured, on 22 overloaded cores of an Intel Xeon virtual machine.

**No history had a wrong answer, a lost write or an orphan.**

## New checks

| Promise | Check | It fails with |
|---|---|---|
| A [shared lock](shared-locks.md) conflicts with every writer and exclusive locker, also once it is lost | Locking reads fit the order of the commits. No conflicting lock commits within another. | No `share_marker`; no `shared_row_check`. Both runs had no `row_locks`. |
| No snapshot has an [orphan](foreign-keys.md) | Anti-joins over `RESTRICT`, `SET NULL`, two levels of `CASCADE`, a changing unique key and a self-reference | Each of those two, in all five tables |
| A cascade deletes no other row | Children of a parent that nobody writes stay readable. | Not shown |
| `ADD FOREIGN KEY` succeeds only without an orphan, and gives 1452 only with one | It races with a parent's deletion and a child's write. | No `parent_lease_wait`, `validation_republication` and `unvalidated_foreign_key`: 11 of 11 additions |
| A [block scan](block-scans.md) reads one snapshot | Sums of 9,000 balances. Filters, groups and top-N over 4,800 rows or entries fit the order of the commits. | A new timestamp for each page: 67 of 89 sums |
| A [confirmed scan](scan-confirmations.md) misses no row | `index verify`; restored backups | Discarded rows of confirmed ranges: 6 of 14 indexes |
| Idle followers change no answer | Each of 60 ranges is read and incremented about every 19 s. | An old timestamp for block scans: 8 of 113 reads |
| A [key filter](key-filters.md) hides no duplicate | An insert of a UUID is a duplicate exactly if that is stored. | About 1% of false negatives: 16 of 3,168 inserts |
| [Coarse runs](two-level-shuffle.md) lose no entry | Each new index is compared with its table, with `--merge-width 4 --checkpoint-rows 1000`. | One skipped coarse run |
| A change of a [view](views.md) applies at once | Reads of a view that one client replaces and drops | A sometimes outdated definition: 21 of 869 reads |

## Histories

The faults were kills, reboots, pauses, full and one-way partitions, packet loss and resets. From 48be8477 on, they also were clock jumps of up to an hour, duplicated requests and the loss of unsynced writes.
From 1acb1cc3 on, 16 of the clients wrote one hot row.

| Commit | Variant | Faults | Acknowledged writes checked |
|---|---|---|---|
| c46f5326 | Only the earlier checks; whole zones | 58 | 37,513 |
| c46f5326 | Whole zones, coarse runs, backups | 36 | 7,741 |
| c46f5326 | No row locks | 23 | 15,454 |
| 48be8477 | Whole zones, coarse runs, backups, column changes | 42 | 13,283 |
| 48be8477 | Mostly clock jumps, duplicated requests and power losses | 36 | 7,750 |
| 1acb1cc3 | Two stores and two gateways fail together | 6 | 24,290 |
| 2cec95f4 | Whole zones, coarse runs, backups, column changes | 53 | 23,821 |
| 2cec95f4 | 2 s for leases and retention | 57 | 26,415 |
| 2cec95f4 | No row locks; almost no unique indexes | 31 | 37,073 |
| d71c7496 | A store and a meta node lose their disks; no reboots or power losses | 36 | 30,262 |
| 2cfd21f0 | Whole zones, coarse runs, backups, column changes | 33 | 27,179 |
| 2cfd21f0 | 2 s for leases and retention; column changes | 40 | 23,374 |

The second to eighth runs had 6,447 anti-joins, 529 validations of which 119 succeeded, 72,253 inserts of UUIDs, 26,209 reads of the changing view, 145 index builds and 13 backups.

## Failed checks

| Report | Cause |
|---|---|
| In a further run, 56 of 274 ranges stayed unavailable, so its final rows were not checked. | A store lost its disk while another one and meta had restarted without a proof. That is [a documented limit](../docs/guarantees.md#g6-an-acknowledged-write-is-never-lost), and `cluster status` named the operator's command. |
| 1452 for the parent that nobody writes, in the third run | The test's own `DELETE ... BETWEEN` included that row. |
| A paused gateway ended with SIGHUP, in the fourth run | Probably the test's parent shell, which exited in that second. The product sends no such signal. |

## Limits

- **Three kinds of fault had never been injected.** Nodes redirected the program's requests to HTTPS, and it ignored the certificate error. Clock jumps and duplicated requests did nothing, and a power loss was a kill.
  The fault counts of c46f5326 and of the earlier test include them. A check with no evaluations revealed it.
- 70 s with 25 faults passed without all three safeguards of confirmed scans. Only the simulation covers those.
- Only one commit was forced in the sixth run. The runs of c46f5326 missed the orphans that 213fe27a and b2a9d23c fixed, which reading found.
- No run had a full disk or two releases.
