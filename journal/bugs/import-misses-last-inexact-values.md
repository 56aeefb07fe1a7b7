# An import missed inexact values of its last moment

**Found by** a model reading, while [values were made exact](../exact-values.md).

**How it showed.** An `xml` value with a declaration, written after a switch had compared the sides, arrived without it.

**Cause.** Such values were looked for only before the writes stopped.

**Options.** The follower cannot tell, since the stream has only what a value prints as. A second scan of those tables would stop the writes for as long as it takes.

**Fix.** The follower notes the keys of the rows that it writes to tables with such columns, and the leader looks at just those: after each round of catching up, and once more behind the fence. Past 1 MiB of keys it looks at the whole table.

**Cost.** One query for each such column that has been written in the last round. A table without a key is scanned.

**Test.** `TestAnInexactValueOfTheLastMomentIsAnObstacle` in `test/movein`.
