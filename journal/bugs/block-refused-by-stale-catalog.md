# A DO block was refused for a schema that had been replaced

**Found by** a model testing the core.

**How it showed.** One gateway replaced a distributed table by a plain one. For up to 2 s, a block that used it got 0A000 on another gateway.

**Cause.** The planner refreshes its catalog after a refusal. A block is refused later, but before any shard has checked the catalog's version.

**Fix.** Shard 0 checks the version first, which costs a refused block one round trip.

**Test.** `TestBlockOnATableThatAnotherGatewayHasJustMadePlain` in `test/transactions`.
