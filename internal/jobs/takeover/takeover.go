// Package takeover decides when a lease, a claim or the ownership passes to another worker. It performs no I/O
// and reads no clock: callers supply their observations and carry out the decisions.
//
//	Fault                             Observer      Decision                    Rule
//	a worker is dead or paused        etcd          its lease expires           GetNextMissedLimit
//	the same, during a job            other worker  revoke its lease            HeartbeatMonitor
//	a claim commits no checkpoint     owner         revoke the claim            StallMonitor
//	the same, across several owners   its holder    revoke the claim            ClaimMonitor
//	a claim's requests keep failing   its holder    yield the slot to a job     ClaimMonitor, BlockedJobs
//	the owner cannot reach a store    owner         resign                      ReachabilityMonitor
//
// Invariants:
//   - A decision affects only progress. Fencing tokens make a wrong one as safe as a lease expiry.
//   - Each decision makes its own repetition harder, so a job on slow workers still finishes.
package takeover
