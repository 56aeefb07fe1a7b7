# Four ways in which a check came too late

Found by a model following up the known issues and the journal.

**How it showed.** Each of these succeeded where PostgreSQL fails, or lost a row:

- `SET NULL` within a shard cleared a column before a key across shards checked it.
- A cascade within a shard took a child before a `DEFERRABLE` key, which a cascade across shards reached later.
- A parent's declared trigger added a child, which the cascade then deleted.
- A deferred trigger deleted a duplicate before the deferred global key was checked.

**Cause.** The shards and the gateway each have a queue, where PostgreSQL has one.

**Fix.** Each is refused, since a fix would be one more bridge between those queues. For the first two, `catalog/earlyaction.go` walks the graph from each table that can reach both keys, and stops only the writes in which PostgreSQL would check first. So the schema can still be made, and the same keys in the other order work. The other two are refused with the trigger. A declared deferrable trigger that could mend a foreign key is refused likewise.

**Cost.** None at run time. A schema with one of those triggers must drop or change it.

**Test.** `checks_in_turn.sql` in `test/sql`.
