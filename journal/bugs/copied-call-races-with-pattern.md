# A commit could copy a torn regular expression

**Found by** a model that read 930b3ea7 as its second reader. It has not shown in a run.

**Cause.** A commit copies the conditions of a pooled plan, which another session may be running. The copy of a call included its last compiled pattern, which that session replaces.
A torn read pairs one pattern with the properties of another, so the commit could evaluate `REGEXP_SUBSTR` and its like wrongly for an empty match, and miss a conflict.

**Fix.** The copy takes only the fields that binding sets. **Cost:** each copy compiles its pattern once.

**Test.** `TestCopyOfCallOmitsCompiledPattern`.
