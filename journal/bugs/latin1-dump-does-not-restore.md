# A latin1 dump succeeded and did not restore

**Found by** the independent model tester of the SQL fixes. A dump of `é` with `--default-character-set=latin1` exited with 0, and its restore failed with 1235.

**Cause.** The dump failed only for a character that latin1 lacks, but the gateway rejects all input outside ASCII in that set.

**Fix.** `checkRestorableBytes` fails the dump with 3854 and names the option. Decoding latin1 statements instead would corrupt binary literals, since all text is UTF-8 in memory.

**Test.** `TestDump/latin1`.

**Cost.** The server cannot see `--hex-blob`, so a latin1 dump of such binary values fails with it too.
