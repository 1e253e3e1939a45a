# `range split` failed just after the death of a store

A tester's lead, which named `stale_epoch`. A model reproduced it with `not_leader` and `unavailable`, in three of three deaths on five stores: `split_fails_after_store_death`.

**Cause.** The command planned its moves once. A dead store counts as alive for 3 s, so it was a target, and each attempt repeated that plan until the last error was reported.

**Fix.** After a failure, the command lists the stores and the ranges again, for up to three plans. It then took 8 s.

**Wrong guess.** That a returned follower answers `stale_epoch` for a newer epoch. Splits right after a store's return passed.

**Test.** The script.
