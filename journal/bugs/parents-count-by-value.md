# Parents on several shards count in the order of their values

**This bug is open.** Found by a model testing the fixes to keys.

**How it showed.** An order had `NO ACTION` to its seller and `CASCADE` to its buyer, and one statement deleted both. The buyer was stored first and had the higher id. PostgreSQL's scan comes to the buyer first, and succeeds. Sluice gives 23503.

**Cause.** Nothing tells which of two rows on different shards one server would have stored first. So they count in the order of their keys, as under an index scan, where PostgreSQL gives 23503 too.

**Rejected.** Letting the cascade win whenever the order is unknown [deletes protected rows](restrict-yields-to-other-parents-cascade.md) in the usual case. A number in each row would cost every table room.

**Test.** `TestParentsThatAreStoredOutOfOrder`.
