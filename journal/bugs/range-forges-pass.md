# A range type forged a pass

**Found by** a model testing the fixes of rights.

**How it showed.** On PostgreSQL 15 a role made a range over `sluice.pass`, gave a stored constant that type, and opened `sluice.relabel` with its bound.

**Cause.** The domain is guarded by `USAGE`, which that version does not ask for a subtype.

**Fix.** An event trigger asks for it, on Sluice's types, at the end of each `CREATE TYPE`. A check after the statement would miss a block that drops the type again. A base type without an order would not do either, since any array has one.

**Cost.** One query for each `CREATE TYPE`.

**Test.** `TestNoFieldGetsATypeThatStandsForARight` in `test/rights`.
