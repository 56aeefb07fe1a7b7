# Does the whole cluster stay usable at its limits?

## The questions

One machine cannot carry 64 shards, 12 gateways and 20,000 sessions, nor lose the power of a part of itself. Admission, DDL's locks, the links, the nodes' weights and checkpoints have all changed since the last such run.

1. With half as much again offered as it can serve, is the admitted median back under 0.3 s within 15 s of a zone's cut, a gateway's restart and a machine's loss of power? Do lookups take under 1 s at p99?
2. At half of capacity, do ten migrations in a row each end within 5 s? Does a zone's return refuse nobody after 20 s?
3. At three times capacity, warm or cold, is 90% of it served, with no change of primary?
4. Why did failovers get slower, and why does goodput fall over ten minutes?
5. Does a checker beside each run find every promise kept?
