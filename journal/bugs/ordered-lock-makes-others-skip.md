# Ordered lock makes others skip

**This bug is open.** A model found it, testing the release 0.6.0.

**How it shows.** `ORDER BY ... FOR UPDATE` across shards locks later rows for a moment before it waits for an earlier one, so another's `SKIP LOCKED` or `NOWAIT` can miss them.

**Cause.** It first tries all its rows at once, with `NOWAIT`, which [saves many round trips](../ordered-locks.md).

**Fix.** None yet. The proposal: lock in order from the start, at that price.

**Test.** None yet, since it takes load or a race.
