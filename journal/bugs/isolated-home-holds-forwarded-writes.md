# A gateway that was cut from meta held forwarded writes for a minute

- **Found by** the independent model tester of fault histories (`forwarded_write_waits_for_isolated_home`).
- **Symptom.** Updates of a hot row through a healthy gateway took 60 s.
- **Cause.** The sender interrupts a stalled statement after 2 s, but must await its outcome. The home's commit, which cannot be interrupted, was waiting for a timestamp.
- **Fix.** The retry of a hot row waits at most 3 s for the oracle, and then fails as a conflict does. The interrupted statement ends there, and its sender repeats it.
- **Rejected.** Passing the interruption into the commit would let one cancelled member fail its whole commit group.
- **Test.** `TestHotRowCommitFailsWithoutOracle`. In the script, the slowest write now takes 3 s.
- **Cost.** During a longer failover of meta, such a statement is repeated every 3 s.
