# Another gateway lagged behind a change of rights

**Found by** a model testing rights.

**How it showed.** For up to 2 s it accepted `SET ROLE` after a `REVOKE`, and refused a locking join after a `GRANT`.

**Cause.** Both answers came from caches that last until the gateway hears of the new schema.

**Fix.** `SET ROLE` for the session always asks a shard. `SET LOCAL ROLE` keeps its cache, since its transaction fails at the next statement anyway, and some applications send one with each. A refusal for want of rights is confirmed first.

**Cost.** One round trip for each `SET ROLE`.

**Test.** `TestAChangeOfRightsHoldsAtOnceOnAnotherGateway` in `test/rights`. It does not force the poll to be late, but tries three times.
