# A debit in a savepoint overtook an addition

**Found by** a model testing isolation.

**How it showed.** A conditional debit by key and an addition that had been answered both committed, and left a balance of -30.

**Cause.** Debtors watch their rows by name. A statement in a savepoint lost its row's name, so that it would keep no turn. So did every statement after a branch's 64th, when claims are merged.

**Fix.** Both keep the name, for debtors alone.

**Test.** `TestAKeyedChangeRestartsTheDebtorWhereverItStands` in `test/additive`.

**Cost.** Debtors also restart if that savepoint was rolled back. A commit with over 16,384 such rows restarts all debtors of its shard.
