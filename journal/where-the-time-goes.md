# Where the time of the full-size build goes

## Questions

One host cannot hold 300 stores, and has no round trip between its nodes.

1. At the full size, how far is a build under 50,000 writes/s from the limit of its hardware, and what do its machines do meanwhile?
2. Does the [overload of the last run](separate-machines.md#300-stores) recur after the fixes of admission, staging and watches, under the same faults?

3. Added after the first run: does the [fix for hot rows](bugs/hot-row-collapses-after-stall.md) end the collapse at the full size, which 30 stores did not show? What write rate is then sustained?

4. Added after the second cluster failed to load in time: the same question on half of the stores, with all 40 gateways and their load. Does loading show a regression?

A cluster of a tenth of the size comes first, to test the scripts and the faults.
