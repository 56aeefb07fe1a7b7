# An object's id could still be read as a shard's own number

**Found by** a model following a tester's lead, that `pg_typeof(x)::oid` varies between shards.

**How it showed.** That form was refused already. But `oid(pg_typeof(x))`, `to_regtype('mood')::oid`, and a cast of the same value from an array, `COALESCE`, a subquery or a function in `FROM` gave the number that each row's shard has for the type. Clients know objects by shard 0's.

**Cause.** The planner refused a cast to a number only if its operand was itself a column, cast or call that names an object.

**Fix.** It also looks through what passes a value on, and knows the `to_reg...` functions.

**Cost.** Those forms get 0A000 beside a distributed or reference table, as the manual says of the others.

**Test.** `fields.sql` in `test/sql`.
