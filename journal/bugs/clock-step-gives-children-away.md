# A clock's step gave children to another parent

Found by a model that stepped shards' clocks during statements.

**How it showed.** During `SET place = place - 1`, a shard's clock went back by a minute. `ON UPDATE CASCADE` across shards then gave one parent's children to another, and the statement committed.

**Cause.** The notes of foreign keys and of moving rows were ordered by `clock_timestamp()`. In the wrong order, two parents look like one that has changed twice.

**Fix.** A note has the place where the WAL ended when it was made (`pg_sluice.moment`). Each note writes WAL, so that only grows. Global keys and the numbers of rounds use it too.

**Rejected.** `cmin`, which global keys had: it is lost when notes are set aside, and a deletion that is rolled back leaves another number in its place. A count in a setting would repeat rounds after a rollback, and any role can set it.

**The search for others.** Notifications go by a count. A run of sequence values is tied to its statement by the same microsecond, and not by an order. In Go, deadlines use the monotonic clock. Wall times are left in the names of restore points, in a password's expiry and in files' times of change.

**Test.** `TestKeysKeepTheirOrderWhileClocksRunBackwards`.
