# `wait-until-stoppable` counted meta followers that could not reach each other

A known issue, reproduced by the model author of those tests: `stoppable_ignores_meta_link`.

**Symptom.** With the link between the two followers cut, the command let the leader stop, and all writes failed.

**Cause.** It asked each follower only whether it had a leader.

**Fix.** Each remaining voter probes its peers without a relay. One of them must have links in both directions to a majority. `remove-node` of a meta node makes the same check.

**Cost.** One second per voter while a peer is silent.

**Not changed.** `cluster status` exits with 0 whenever it can print a report, as in 3bddb47. Programs read that report to follow an outage.

**Test.** `TestMemberIsNotStoppableWhileItsPeersLackALink`.
