# A restored copy let the old server take writes

**Found by** a model testing the operator's tools.

**How it showed.** `--compare` against a restore from before the switch failed, but first lifted the old server's fence.

**Cause.** Only the cluster records a switch, and a fence in an earlier phase was taken for a dead command's.

**Fix.** A switch drops the slot. So a fence without a sound slot is another copy's: commands refuse, `--finish` leaves it, and only `--reopen` lifts it.

**Cost.** None.

**Test.** `TestACopyFromBeforeTheSwitchLiftsNoFence` in `test/movein`.
