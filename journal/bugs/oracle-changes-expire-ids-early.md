# Each change of the oracle shortens the retention by up to 5 s

**This bug is open.** No `committed` or `aborted` is wrong, but `expired` can come early.

**Found by** a model testing the core.

**How it shows.** With `--retention 40s` and ten kills of the oracle, an id read `expired` after 10 s. At the default of 24 h, losing an hour takes over 700 changes in a day.

**Cause.** A new oracle starts at the old one's ceiling, which is kept 5 s ahead so that a stall of etcd stops no ticks. Ids expire by the same ticks.

**Not tried.** The jump must stay, since nobody knows the dead oracle's last tick. Slower ticks afterwards would pay it back, but the ids' ages would still be wrong meanwhile, and snapshots and the archive measure time by ticks too. A second clock would have to reach every node that compares an id's age, and be stored with the fences. Any disagreement there could let an id commit after it has read `expired`.

**Test.** `TestTicksKeepTimeThroughAChangeOfTheOracle` in `test/meta`.
