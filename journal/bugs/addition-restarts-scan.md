# An addition restarts a later scan

**This bug is open.** Found by a model that tested the core. 0.6.0 has it too.

**How it shows.** A transaction adds to an additive column, writes a row on the same shard, and scans that row's table. It gets 40001 if a stranger has written other rows there. Its rerun locks at once, and gets through.

**Cause.** A branch that owes must be native, since PostgreSQL would fail the payment under an imported snapshot. A native branch cannot scan what others have changed.

**Weighed, and not built.** A habit could stop putting additions off for transactions that open alike. It would still fail the first of them, and take the gain from all that share their opening statement, which are the ones with the hot row.

**Test.** `TestAScanAfterAnAddition` is expected to fail.
