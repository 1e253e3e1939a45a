# Where the time of the full-size build goes, with limits at each machine

## Questions

One host has neither a round trip between its nodes nor machines of unequal speed, and cannot run a thousand stores.

1. On 48 stores: which placement of the workers is the fastest, and do the learned limits of bulk work hold on machines whose cores are stolen?
2. Do 1,000 stores that start at once form a cluster, and again after a restart of all nodes? Does meta hold 2 million ranges of real stores?
3. On 300 stores: how far is the build under traffic and faults from its limit, and what do its machines and the statements wait for?
