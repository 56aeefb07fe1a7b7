# Every split crashed its shard's primary

**Found by** a model testing SQL during splits, minutes after the change. It was never released.

**Cause.** Keeping WAL for laggards noted each member for which a slot was reserved, in an array of three. A split's new members have slots from 10 on. The tests of splits had not been run.

**Fix.** Those are left out. `test/split` covers it.
