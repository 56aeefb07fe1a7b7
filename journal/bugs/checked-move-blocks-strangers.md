# Moves that fail the owner's check take turns

**Found by** a model testing the fixes of rights.

**How it showed.** With `CHECK (clerk = current_user)`, two transactions changed the shard keys of different rows, and the older got 40001.

**Cause.** [The second try](moved-row-is-checked-as-owner.md) of an arriving row turns the checks off in `pg_class`, and so writes one row for the whole table.

**Open.** PostgreSQL has no other way to skip a check. Inserting as the statement's role would need a right that an update does not.

**Test.** `TestMovesThatFailTheOwnersCheckMeet` in `test/rights` shows it.
