# A DECIMAL parameter lost its scale

**Found by** the independent model tester of the SQL fixes. `? / quantity` with a `DECIMAL` parameter had 4 fractional digits instead of 30. 3bddb47 is correct.

**Cause.** [The fix for mismatched parameters](mismatched-parameter-changes-others.md) kept the type of every number. MySQL's declared type of a `DECIMAL` is still `DECIMAL(65,30)`.

**Fix.** `deriveParameterType` keeps only the type of an integer.

**Test.** `TestGateway/repreparation`.
