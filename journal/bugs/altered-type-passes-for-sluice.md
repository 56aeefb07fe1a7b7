# A role passed for sluice by altering a type

**Found by** a model testing rights.

**How it showed.** A role without rights read all hashes of passwords and all sessions' statements.

**Cause.** Thirteen functions knew their caller by an argument of a domain that checked `current_user`. `ALTER TYPE` gives a stored constant a new type without any check. The same trick forged `sluice.pass`, which opens `sluice.relabel`, and so let a role give any value any type.

**Fix.** Those functions lie in `pg_sluice`, behind bound SQL functions that pass `current_user`. `sluice.pass` must stay a type, because a polymorphic function cannot be bound. It has a new OID, and no role has `USAGE` on it, nor on `sluice.buffer` and `sluice.chars`. A view would keep an old function through the upgrade, so the upgrade takes away its rights.

**Cost.** None that was seen: the planner puts most of those bodies in place.

**Test.** `TestNoFieldGetsATypeThatStandsForARight` in `test/rights`, and `TestAnUpgradeClosesTheHolesOfTheSixthRelease` in `test/upgrade`.
