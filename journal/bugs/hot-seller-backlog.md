# Hot seller backlog

**This bug is open.** A model found it, testing the release 0.6.0.

**How it shows.** A row that interactive transactions want more often than their round trips allow falls ever further behind. [Make its column additive](../../docs/hot-rows.md).

**Cause.** Each holds the row for [about ten round trips](../backlogs.md).

**Fix.** None yet. The proposal: fewer round trips.

**Test.** None yet, since it takes load or a race.
