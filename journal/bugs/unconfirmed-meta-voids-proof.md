# One run under an old copy of meta voided a store's restart proof

Found by the independent model tester of meta's voters: `unconfirmed_meta_voids_proof`. No fix is possible without losing a write.

**Symptom.** A store started under a copy of meta that was never confirmed. Under the current meta it then could not vote, so a range with one dead store was unavailable.

**Cause.** The current meta did not know the process that the disk named, and so assumed that another disk might have served since.

**Failed attempt.** A disk lists the processes that have taken it over, and meta accepted one whose last process followed the last recorded one.
That [lost an acknowledged write](rehearsed-copy-gains-restart-proof.md), and was reverted.

**Not tried.** The disk could record whether each takeover matched its predecessor's sync counts, and meta could require that of all unrecorded ones.
That was examined by reading, and not built. Matching counts show that the disk has forgotten nothing, but not that its changes belong to the current history.
Under an unconfirmed copy, a store still replicates with whichever disks its peers run on, obeys that copy's removals and `range recover`, and withdraws fences
in heartbeats that only the copy records. No argument was found that a vote is safe after each of these. The rule would also change the disk's format and the registration.
Refusing stores until the history is confirmed is no option: `range recover` needs running stores in that state.

**Proof.** Since meta [marks the stores after an unproved start](restored-machine-votes-with-old-disk.md), the script's second store, which never ran under the copy, has no proof either, and must not get one.
Let the copy run as in the script, and then be confirmed by store 2 and by store 3's disk on another machine, which commit a write. Meta returns to its first directories, and store 3 to its first machine and its older disk.
Stores 1 and 3 and the meta nodes' disks are then as in the script, and the meta nodes' shared memory shows in both cases only that another disk has run. Serving in one case loses the write in the other.
