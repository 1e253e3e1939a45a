# A partition between a worker and one store stalled a build for 7 s

- **Found by** an independent model tester (`worker_partition_stalls_build`).
- **Cause.** Once the store's pings went through a relay, it was not suspected, so calls on the old Bulk and upload connections waited for their timeouts.
- **Fix.** A dial that only a relay completes closes the upload connections to that address, and a direct Bulk connection that has received nothing since the dial began.
  Bulk calls are retried after any connection failure.
- **Rejected.** `OnPathFailure` of the ping monitor, which is not called if the pings' first connection already uses a relay.
- **Test.** The script: a build of 0.7 s took 7.5 s before, and takes 1.7 to 2.8 s in eight attempts.

## A late response hid the partition

- **Found by** that script, which later failed one of four runs. 68 further attempts passed, also beside busy loops.
- **Cause.** The partition drops only what the worker sends. A response that arrived during the dial kept the Bulk connection open, and once the pings used the relay, no other dial followed.
  A pause of the store for 0.3 s at the start of the partition forces that: 4 of 18 builds of 0.8 s took over 8 s. The failed run left no log, so this is its cause only by the symptom.
- **Fix.** Such a dial is repeated, up to 8 times, until the connection has been silent or a direct dial succeeds.
- **Rejected.** Closing a connection that receives data would break every transfer on a network whose direct dials are merely slow.
- **Test.** `late_response_hides_partition`. In 18 attempts the longest build took 4.5 s.
