# A new stored expression passed the version gate

Found by an independent model tester: `new_expression_passes_version_gate`.

**Symptom.** Before `finalize-upgrade`, an index on `document->'$.grade' BETWEEN 'a' AND 'c'` was accepted. After going back to 3983302, every write to its table failed with 1235.
A default with `\s` in a regular expression over non-ASCII text had the same effect.

**Cause.** The gate covered the fields of a descriptor, but not the expressions that a later binder accepts.

**Fix.** Both forms need cluster version 6. They are found by their syntax, which also refuses a few that 3983302 accepts, such as `JSON_LENGTH(document) BETWEEN 1 AND 2`, until the finalization.
Refusing every stored expression would have been complete, but breaks ordinary migrations for as long as an upgrade is observed.

**Limit.** The two forms come from reading the binder's changes, not from a comparison of both binaries. The same reading found no form that this release accepts and 23a1ea9f does not.

**Tests.** The script, and `TestPreviousReleaseWorksUntilFinalization`.
