# A partition between a worker and one store stalled a build for 7 s

- **Found by** an independent model tester (`worker_partition_stalls_build`).
- **Cause.** Once the store's pings went through a relay, it was not suspected, so calls on the old Bulk and upload connections waited for their timeouts.
- **Fix.** A dial that only a relay completes closes the upload connections to that address, and a direct Bulk connection that has received nothing since the dial began.
  Bulk calls are retried after any connection failure.
- **Rejected.** `OnPathFailure` of the ping monitor, which is not called if the pings' first connection already uses a relay.
- **Test.** The script: a build of 0.7 s took 7.5 s before, and takes 1.7 to 2.8 s in eight attempts.
