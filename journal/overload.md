# Congestion collapse

## Problem

A 15 s burst left 30 stores with a write p50 of 10 s for over 85 s. One host reproduces that once the stores are the
bottleneck and the connections are many: 16 gateways, 16,000 connections, and 3 stores pinned to one core
(`test/statements/scenarios.sh`, scenario `burst`). On a busy 32-core AMD EPYC host, 22dcf4d served 5,800 statements/s in a
closed loop. Under 40,000/s it served 5,400, 3,600 and 390/s in successive 5 s, and under 4,000/s afterwards 340, 77 and 68/s.

## Causes

**Nothing bounded the statements in progress.** Their latency grew with their number, past the 1 s timeout of an attempt.
Each timeout sent the request again, and marked a healthy store as suspect, so further requests went to followers.
For 52,000 commits, that run counted 115,000 attempts without an answer, 309,000 at a replica that was not the leader, and 397,000 refusals.
The commit windows of [hot-ranges](hot-ranges.md) opened only after a refusal, and covered neither reads nor a store that is slow on all its ranges.

**The commit windows oscillated on a real network.** With 36 stores, 10 gateways and round trips of 10 ms, 50,000 offered writes/s gave 24,000/s
and saturated no node. The append range averaged 254 requests in progress, yet refused 3,900 a second. That fits this cycle: a window expired after 1 s
without a refusal and released all its waiters, they exceeded the backlog of 1,024, and their refusals shrank the next window to 4. The windows
are removed, and the backlog is 8,192.

**Clients that time out reconnect.** With a 1 s timeout and 12,000 connections on 4 cores, goodput fell from 13,800/s to between
700 and 3,100/s. Half of a gateway's profile was TLS handshakes.

## Options

| Option | Verdict |
|---|---|
| Longer attempt timeouts | They move the threshold, and slow every failover. Not built. |
| A fixed limit per gateway | The right total depends on the number of gateways and on the network. Not built. |
| **A limit that follows latency** | Chosen. Each gateway steers the median latency of its running statements to 250 ms. |
| Reject every statement that has waited long | A batch job with thousands of connections and no timeout would get errors where it used to succeed. Not built. |
| **Reject only while clients time out** | Chosen. Departures reveal the clients' timeout, and an early error keeps the connection. |
| **Logins compute one at a time, newest first, while clients time out** | Chosen. Without it, the first wave of reconnections sustains itself. |

## Measurements

One run each on the same host, whose load average was 70 to 120, so capacity drifts within a run. Capacity is a closed loop of 500 sessions just before the overload.

| Scenario | Version | Capacity per second | Goodput in successive intervals |
|---|---|---|---|
| `burst`, 30,000/s | Admission, still with commit windows | 4,360 | 3,970, 2,840, 2,370; afterwards 3,410, 2,890 |
| 4 cores, 12,000 connections, 1 s timeout, 36,000/s | Admission with a target of 100 ms | 8,050 | 7,600, 9,410, 8,560, 7,240 |
| `timeouts`: 2 cores, 4,000 connections, 15,000/s | Admission | 3,610 | 820, 180, 240, 130 |
| | Also the login queue | 3,550 | 1,830, 1,630, 1,630, 1,940 |

Goodput no longer approaches zero, but the aim of 80% of capacity is met only in the second row. In the last, p99 was still 1.7 s six seconds after the overload.

## A second collapse

On an 8-core virtual machine, `burst` still fell from a capacity of 3,490/s to 656, 247 and, after the burst, 138/s. A statement gave up its slot after 1 s or at its first backoff,
so that an unavailable range could not block the others. Under overload that applied to every statement, and the limit was gone. The 16 gateways also began with 8,192 slots.

Now such a slot is freed only for a credit, which statements that meet the target latency earn. A queue begins with 64 slots, has at least 32, and doubles them while latency is low. These
changes were measured only together. On 32 cores, attempts without an answer fell from 16,700 to 15.

Logins took up to a fifth of each gateway, although waiting statements already filled the cluster. They now wait before the greeting, and start every 50 ms while
statements wait. Deriving that interval from the age of the running statements gave 64, 70 and 58% against 50, 80 and 69%, and was dropped.

| Scenario on 8 cores | Offered load over capacity | Goodput over capacity, before | After |
|---|---|---|---|
| `burst` | 9 to 10 | 35% | 107, 95, 126% |
| `timeouts` | 4 to 8 | 64% | 61, 80, 80, 50, 80, 69% |

The capacity is measured for 3 s on a cold cluster, and so is probably too low. `timeouts` has hardly gained. Its clients open about 3,000 connections per second, which
the nodes' two cores must accept and close. Six seconds after the overload, its p99 was normal in one run of six.

## Lost connections

The scenario `overload` offers three times the capacity for 15 s, from 16,000 connections with a timeout of 1 s. The nodes have five cores and the client five others, on a shared 32-core virtual machine with a load average of 35 to 120.

**Cause.** The first wave of timeouts closes thousands of connections before the gateways react. A login costs about 2 ms of CPU time, so they admit only 80 per second in total, and every other client redials each second.
Timeouts thus rose to 13,000 per second. In a gateway's profile, statements had 30%, the watchdog's polling of sockets 12%, closing and accepting 15%, and the login queue's linear removal 7%.

| Variant, one figure per run | Capacity per second | Mean goodput over capacity | Timeouts in the last second |
|---|---|---|---|
| 66cdf2af | 9,376; 3,574; 9,974 | 52; 77; 57% | 12,130; 722; 13,023 |
| A: reject on arrival, and wait for a twelfth of the timeout; logins every 4 ms | 7,646 | 18% | 13,777 |
| B: A, but logins every 50 ms, which wait without a session or polling; react after 150 ms | 9,725 | 89% | 3,441 |
| B with a fixed limit of 200 ms on the wait (`--max-queue-delay` of ecaa1336) | 8,760 | 78% | 3,136 |
| **B in 6c9c0077**, alternating with the last two runs of 66cdf2af | 7,909; 8,261 | 58; 45% | 5,705; 7,144 |

In A, logins took 70% of a gateway. The fixed limit lost as many connections as B, so it was removed. **These runs show no gain in goodput, and the target of 90% is missed.** Timeouts are about halved at a similar capacity.
The last row also has parallel commits and another lock table, and it is not known whether they or the host's other load explain its distance from B. The p99 was not normal 2 s after the overload, when thousands of logins were still due.

## The capacity with all connections

52ec23bb checks a client when its statement ends, and takes 20 ms of departures with similar ages for timeouts. It polls no queued statement in its first second, waits for a quarter of the timeout,
and admits 50 logins per second and thread. In a profile, TLS was about 70% of a login.

The scenario now ends with a closed loop of 500 statements that uses all 16,000 connections in turn. Three alternating runs on a 32-core AMD EPYC virtual machine, with four cores for the nodes,
four for the client, and three other clusters on the rest:

| Per second | Before | 52ec23bb |
|---|---|---|
| Capacity with 500 connections | 7,100; 7,400; 7,500 | 7,100; 7,800; 7,500 |
| Goodput at three times that load, over that capacity | 38; 42; 55% | 48; 37; 53% |
| Goodput in the next 5 s, of about 3,700 offered | 2,000; 2,900; 2,800 | 3,200; 3,500; 3,800 |
| The final closed loop | 1,500; 2,400; 2,900 | 3,900; 3,800; 5,100 |

**Recovery is faster, but goodput has not gained,** and the p99 was 126 to 848 ms in the third second afterwards. Timeouts continued at 2,000 to 7,000 per second.
Without any overload, 16,000 connections reach only half to two thirds of the capacity, and the goodput is 77 to 86% of that. So admission is probably not the main cause.
A gateway then has about 160 KB per session, and each session parses and plans for itself.

Letting rejections prolong the shedding would spare a wave of timeouts every 10 s. It was dropped, since clients without a timeout could then be rejected for longer, and two runs on a busy host showed no gain.

## The cost of a session and of a rejection

In a closed loop over 16,000 connections, the engine's copies of its status and system variables were 304 MB of a gateway's heap of 612 MB. Parsing took 14% of its CPU time, binding 10%,
the garbage collector 8%, comparing all variables for a session's first forwarded statement 6%, and copying stacks 4%. Three changes follow, each on top of the previous one:

- **Shared defaults** (4dc45288). A session holds only the variables that it has assigned.
- **Pooled plans** (8ef6ffe7). A session borrows a whole cache of templates and plans for one command. Plans keep the state of their run, so a concurrent cache would need a copy per execution;
  a borrowed one has one user. The pool's key is the account, the client's capabilities, the database and every assigned variable but `autocommit`. Each use checks the grants and the schema version.
  A plan reaches its session through `planUser`. `TestSessionsSharePlansButNoState` fails without that indirection, without the check of the grants, and without the variables in the key.
  Prepared statements still have their plans per session.
- **Rejection before parsing** (b96378ad), for a text statement whose first keyword selects a full queue. `rangefill.statements` and the latency histograms do not count these.

All figures are measured, one per run, with `NODE_CORES=0-3 taskset -c 4-7 test/statements/scenarios.sh BINARY STATEMENTS_BINARY overload` on 32-core AMD EPYC virtual machines. The quiet one ran the three variants
at once, on rotating cores. The busy one alternated them, gave the client six cores, and kept the data in memory. For the closed loop, the scenario's rates were only `0`, and its second 4 s count.
The memory and the profiles are from one such loop of 15 s, with 100,000 rows and on shared cores.

| | a67939c1 | Shared defaults | Pooled plans | Rejection before parsing |
|---|---|---|---|---|
| Live heap of a gateway with 4,000 connections, its reserve of 50 MB included | 641 MB | 251 MB | 173 MB | |
| Its resident memory | 1,319 MB | 580 MB | 446 MB | |
| Parsing and binding, of its CPU time | 24% | 28% | 10% | |
| Closed loop over 16,000 connections, of the capacity (busy) | 60; 71; 76% | 62; 58; 78% | 109; 84; 77% | |
| Worst p99 of a second at half the capacity, before the overload (quiet) | 879; 572; 333 ms | 962; 126; 753 ms | 147; 101; 53 ms | |
| Goodput at three times the capacity, of 7,800 to 10,200/s (quiet) | 26; 28; 52% | 28; 35; 38% | 36; 36; 39% | |
| The same, of 4,900 to 5,700/s (busy) | | | 43; 46; 65% | 48; 76; 58% |

**Memory falls to a third, and 16,000 connections reach 77 to 109% of the capacity. No gain in goodput under overload exceeds the spread of the runs, and both targets are missed.**
With all three changes, the p99 in the third second after the overload was 411, 529 and 49 ms, against 12 to 112 ms before it.

**Rejections are the likely limit.** Let a rejection or a failed reconnection cost a fraction r of a statement's CPU time, on cores that gateways and stores share. At three times the capacity,
the goodput is then (1 - 3r) / (1 - r) of it (projected). 40 to 60% corresponds to an r of 0.23 to 0.17, and 90% needs 0.05, or about 22 microseconds on the quiet host.
In one profile under overload, on contended cores and before the third change, executing statements had 9% of a gateway, reading and writing the sockets 33%, parsing 15%, admission 9% and logins 7%.
The client used as much CPU time as the four gateways; it was not profiled. Gateways on cores of their own, and batched socket I/O, have not been tried.

## The first timeouts and the latency tail

**The target is still missed, and none of these prototypes is in the repository.** They were built on aa477b52, and were not finished with tests before the release.

In a profile of the nodes under overload, on contended cores, executing statements in the gateways had 11% of the CPU time, logins 10%, and accepting and closing sockets 9%.

- **Steering the p90.** While clients time out, a statement above the target latency removes nine times `slotStep`, and one below adds it once. The median leaves the p99 near the timeout, so connections keep closing.
- **A known timeout.** The gateway starts with a confirmed client timeout of 1 s, as a flag could set it. There is then no first wave.
- **Probes.** A growing queue withholds up to 16 statements and polls their clients every 4 ms, to see timeouts before the other statements reach theirs. The slot count does not grow meanwhile, except in the last row.
- **Faster logins.** `saturatedLoginIntervalPerThread` is 4 ms instead of 20.

Measured with the scenario `overload` on an otherwise idle 32-core AMD EPYC virtual machine. Four clusters ran at once, each with four cores for the nodes and four for the client. Capacities were 6,900 to 8,900/s. Each figure is one run.

| Variant | Goodput over capacity (%) | Timeouts in 15 s (thousands) | p99 in the third second afterwards (ms) |
|---|---|---|---|
| aa477b52 | 51; 64; 59 | 71; 49; 84 | 981; 111; 48 |
| Steering the p90 | 66; 70 | 44; 42 | 664; 38 |
| A known timeout | 52; 62; 52 | 22; 48; 45 | 642; 139; 471 |
| **Both** | 87; 92 | 0.5; 0.2 | 14; 45 |
| Probes | 51; 53; 51 | 40; 60; 63 | 767; 615; 186 |
| Probes, and steering the p90 | 51; 64; 63 | 42; 10; 41 | 118; 34; 50 |
| Faster logins | 62; 65 | 31; 43 | 116; 87 |
| Faster logins and probes | 62; 68 | 32; 31 | 29; 24 |

**Lost connections limit the goodput, and the previous section was wrong about rejections:** the best variant rejects 16,500 statements/s. The client's cores were 31 to 53% idle, and the nodes' at most 5%.
Two sources of timeouts must both go, the first wave and the tail. A known timeout cannot be the default, because it rejects statements of clients that have none, also during a failover.
Probes came too late: in one trace, the oldest ordinary statement had waited 878 ms when two probes had timed out.

A last prototype waited for a slot before parsing, so that a waiter holds no cache of plans, and steered the p90. It gave 75%, and 96% with probes, in one run each on a saturated host.
Their capacities of 3,500 and 2,100/s are too low to conclude anything. The next step is a flag for the client timeout, with steering of the p90.

## Wrong guesses

- The state of sessions seemed to cause the low goodput under overload. It explained the low capacity with many connections, and removing it left the goodput about the same.
- The first target was 100 ms, with at least 16 slots. On a host whose disk was merely slow, the limit then throttled 7,000
  statements/s that the cluster could serve. It is now 250 ms.
- Four departures were enough to start rejecting. A load generator that exited thus caused 13,900 rejections. Departures must now continue for 250 ms.

## Limits

Statements of a transaction that has begun are not limited, nor are forwarded statements on their home. A waiting statement
does not appear as running in `SHOW PROCESSLIST`, and `KILL QUERY` and `max_execution_time` apply only once it is admitted.
