# A loan made a sequence's last value NULL

**Found by** a model testing the operator's tools.

**How it showed.** A transaction altered a sequence that code could draw from, and called a function that drew nothing. Afterwards `pg_sequences.last_value` was NULL, and the sequence's own `last_value` one too high. No value repeated.

**Cause.** A loan sets each shard's copy to its first value, as not yet called. Nothing set shard 0's back.

**Fix.** The gateway reads the last values before the loan. Where shard 0 still stands at the value after that, it gets it back.

**Cost.** Two more round trips to shard 0 for each statement under a loan.

**Test.** `TestALoanWithoutADrawLeavesItsSequenceAsItWas` in `test/schema`. The other half of that find is [still open](lent-sequence-does-not-cycle.md).
