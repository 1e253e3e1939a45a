# Local clusters: ports, process identity and sizing

## Problem

`cluster start`, the benchmarks and the tests run up to hundreds of detached processes on one host, often in several clusters at once. Any of them may be killed or paused from outside. A restarted node must get its old address, and no command may ever signal a process that is not a node.

## Ports

Binding port 0 and closing the socket has two faults. The kernel hands out ports from the ephemeral range, so an outgoing connection can take the port of a node that is down, and a second cluster can pick the same port before the first has bound it. We first drew ports from 11000-31999, assuming that the ephemeral range starts at 32768. On virtual machines where it is 16384-32767, 20 of 250 starts and restarts failed with "address already in use". We now read the range from the kernel, draw ports at random outside it, and reserve each with a symbolic link to the cluster's lock file, in one directory per user. A reservation ends when the link dangles, so deleting a cluster directory is all the cleanup there is. Clusters with different `TMPDIR` values do not see each other's reservations and rely on the bind check alone.

## Process identity

A pid file alone is unsafe after a reboot, and `kill(pid, 0)` succeeds for a zombie. Comparing the start time in `/proc` fixes the first problem on Linux only. Instead the launcher locks the pid file and passes the descriptor to the node: the lock is held exactly while the process exists, paused or not.

One race remains after `SIGKILL` of everything followed at once by `cluster start`: a dying process still holds its lock and looks alive. `StartAll` therefore gives every existing process 3 s to either answer its health check or exit.

`cluster status` shows a dead node's last pid rather than 0, because a script that signals every listed pid would otherwise signal its own process group.

## Garbage collection in small heaps

Wrong guess: the stores and the gateway have live heaps of about 15-25 MB and allocate about 10 MB/s under light load, so frequent collections should be a large part of their CPU time. We added an untouched reserve of 24 MiB per thread to the heap, and measured on 3 shared cores of a busy host, with 3 stores and 1 gateway, one run each:

| | Default | With the reserve |
|---|---|---|
| Collections in 10 s at 700 statements/s, gateway | 9 | 2 |
| The same, stores | 6-9 | 1-2 |
| Marking, assists and sweeping in a CPU profile at 900 statements/s, gateway | 4.2% | 1.6% |
| The same, one store | 0.8% | 1.0% |
| Resident memory, gateway | 90 MB | 137 MB |

The gain is small and exists only in the gateway, so only the gateway keeps the reserve. The host was too noisy to show an effect on latency.
