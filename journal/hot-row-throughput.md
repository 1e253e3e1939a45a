# The throughput of a hot row with approvals

## Problem

With 400 writers, one row took 18% fewer updates than in 3983302. Profiles showed the [approval of forwarded commits](commit-approval.md), and not the lock table, which a group uses once.
It added two gRPC messages and a goroutine to each forwarded statement. A group also waited for the oracle and then for all its approvals.

## Options

`test/statements -kind update -rows 1 -phase 2s` on a new cluster with 6 stores, 2 gateways and one index. Measured on a quiet 32-core AMD EPYC virtual machine, in three alternating runs; updates per second.
Each row from the third on adds to the one above.

| Variant | 400 connections | 4 connections |
|---|---|---|
| 3983302 | 19,454; 23,490; 20,970 | 1,654; 1,978; 1,768 |
| A shared stream (c6e34ad0), and a start timestamp that is requested with the read | 17,816; 19,701; 19,654 | 1,344; 1,642; 1,786 |
| **Each member requests its own approval while later ones run** | 20,571; 20,072; 20,792 | 1,422; 1,815; 1,738 |
| A group passes its committed row to the next, which then needs no read (229ada5f) | 19,009; 21,460; 20,092 | 1,492; 1,550; 1,481 |

The two changes of the second row were not measured apart on that host.
Wrong guess: that the read between two groups was the limit. Without it nothing was faster, and the group held no row lock, so 78df4c2f removed that.

## Safety argument

**The early start timestamp** is issued to one group, which reads nothing at it, and is used only if it follows the version that was read. The commit timestamp is still taken after the last member has joined.

**An early approval** names that timestamp and the row. The member's writes are in the group by then, and a later member cannot remove them. If a later member takes a snapshot, the commit has another start timestamp,
and every member is asked again (`early_approval_check`). No request is ever sent under the first one, so it remains true that only the last approved commit can succeed.

**A shared stream** delivers each statement's messages in order, and its failure ends each statement as the failure of its own stream would. A sender that abandons a statement sends no further approval.
The simulation gives each statement a stream of its own, so only `TestSharedStreamKeepsItsCallsApart` and the tests on real processes cover the shared one.

## Result

The same host and command, with the 400 connections twice in a row. The first run of the new version had a contended host.

| | 3983302 | With the code of 78df4c2f |
|---|---|---|
| 400 connections, first 2 s | 26,780; 23,454; 22,637 | 19,346; 21,442; 20,157 |
| The next 2 s | 28,856; 22,484; 22,416 | 21,852; 24,978; 23,800 |
| 4 connections | 2,204; 2,051; 1,869 | 1,410; 1,790; 1,814 |
| Skewed updates of a million rows, 256 connections | 25,894; 21,330; 22,846 | 18,908; 26,635; 24,950 |

The medians are 14% lower in the first 2 s, and 6% higher afterwards, which is within the noise. **With 4 writers the target is missed by 13%,** probably because small groups cannot amortize the approval's round trip.
A receipt in the row's range would remove it, and was not built.
