# A list of quoted ids was searched linearly

**Found by** the independent tester of the SQL fixes. `id IN ('1', '2', ...)` with 10,000 elements on an unsigned column took 6 s instead of 0.3 s.

**Cause.** In a list of mixed types, MySQL matches -1 with 2^64-1. To reject that pair, 2f2520d disabled the binary search for every such list.

**Fix.** A value whose highest bit is set causes a second binary search, for the integer with the same bits. Only a match leads to the linear search.

**Tests.** `TestMixedListUsesBinarySearch`; `TestGateway/printed_values` keeps the rejection.
