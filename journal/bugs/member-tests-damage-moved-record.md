# Tests of a meta node damaged a record that had moved

Found by `make test`, twice at a load average over 40: etcd could not decode a pair, and ended the test binary of `meta/member`.

**Cause.** The tests search a running member's file for a text, and then overwrite it. A commit in between, as after an election on a busy host, moves the record and reuses its page, so the write hit other bytes.
With a pause of 300 ms before the write and a background writer, 5 of 6 runs died, one with the same message. The logs of the original two runs were not kept, so this is the same signature, and no proof that they had this cause.
Reading the offset again had only shortened the window.

**Second cause.** Under the same conditions two tests then read no damage at all. bbolt keeps a small bucket inside its parent's page, and a transaction may copy it.

**Fix.** The tests hold the lock of etcd's write transaction while they damage the file, and first make the bucket too large to be inline. The same experiment then passed 12 of 12 runs. No assertion changed.

**Wrong guess.** The pause alone did not reproduce it, since an idle member commits nothing.
