# `RESTRICT` yields to the cascade of another parent

Found by a model testing the fixes to keys.

**How it showed.** An order had `RESTRICT` to its seller and `CASCADE` to its buyer. One statement deleted both, and the order went too if they were on different shards. PostgreSQL comes to the seller first, and gives 23503.

**Cause.** The [shard's own check](restrict-yields-to-cascade.md) sees only the children on the seller's shard. The buyer's shard has cascaded before the gateway looks.

**Fix.** A hidden trigger notes each child that a cascade within its shard deletes, if one deletion can reach the child's far parent first (`catalog/overtaking.go`). It knows a cascade by PostgreSQL's query on the stack. `globalkey/overtaken.go` matches those notes with the deleted parents, by value and not by spelling, and puts a check into the parent's place in the queue. That check fails unless the cascade, or an action across shards, comes before it.

**Rejected.** Letting the gateway carry out the inner key made a bulk deletion 40 times slower, and inserts 8 times. The shard's own check stays, since it is exact inside stored code too, where the gateway does not know which table a statement deletes from.

**Cost.** About 16 µs for each such child: 2.4 s in place of 0.8 s for 100,000. Inserts and other tables pay nothing. A deletion that cascades to such a table takes one more round trip. The notes count towards a limit of 64 MiB, beyond which it can get 54000.

**Tests.** `crossing_overtaken.sql` in `test/sql`.
