# A run of an earlier build made all meta nodes seem damaged

Found by the independent model tester of the meta fixes. [The digest of keys](missing-record-outvotes-intact-meta.md) had caused it, and no release has it.

**Symptom.** After a rollback to an earlier build of format 4 and another upgrade, all meta nodes reported a damaged record, and no SQL was served.

**Cause.** That build writes keys without updating the digest, and the format version did not keep it out.

**Fix.** The format version is 5. Directories of formats 2 to 4 are converted as before.

**Cost.** There is no rollback to a build of format 4.

**Test.** `TestOpenedDirectoryExcludesBinariesWithoutKeyDigest`.
