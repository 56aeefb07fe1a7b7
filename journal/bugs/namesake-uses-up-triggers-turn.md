# A role kept another's statement trigger from acting

Found by a model testing roles and rights.

**How it showed.** A clerk made a function with the name of the trigger's, which asked to act for that trigger. The real one was then taken for done, and a write to closed books committed.

**Cause.** The function that asks believed its arguments, and knew its caller by a name in `PG_CONTEXT`, which has no schema.

**Fix.** Two hidden statement triggers stand before and after the table's own, and note the table in the statement's state, which no role can write. A request to act is refused outside them. See [the options](../statement-triggers.md#who-is-asking).

Two siblings closed with it. A function named `run_for_key` or `"sluice.x"`, or a statement that quoted one of Sluice's frames, passed for the gateway's own statement, so that a `BEFORE` trigger fired once for several writes.

`sluice.attend` now takes the token. `admit_row` and `enter_block` stay open, since users' code must call them. The first only moves the rows of the caller's own statement in the order of their triggers, and every post is stored wherever it lands. A false claim to the second loses a savepoint, and the gateway refuses the statement if it needs that.

**Cost.** Two or four more trigger calls for each statement and shard, beside two round trips.

**Test.** `TestOnlyPostgresBeginsAFiring` and `TestForgedCuesDropNoPosts` in `test/calls`.
