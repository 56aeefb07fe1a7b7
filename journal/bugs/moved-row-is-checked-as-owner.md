# A moved row was checked again as its table's owner

**Found by** a model testing rights.

**How it showed.** With `CHECK (clerk = current_user)`, a change of shard key got 23514, and the detail showed a column that the role may not read.

**Cause.** The arriving row is inserted as the owner, and the detail was removed only from three other errors.

**Fix.** If the insert fails and a table has checks, it is made again with those turned off in `pg_class`, for this transaction alone. Doing that always would have all moves into a table wait for each other. Any error that names a table loses its detail, unless the role may read that table.

**Cost.** Moves that need the second try take turns, by table and shard.

**Test.** `TestAMovedRowPassesItsChecksAsTheStatementsRole` in `test/rights`.
