# COPY fails on a STABLE default that is empty or is not needed

**Still open.** It loses nothing. The last release runs both cases.

**Found by** a model trying to break recent fixes.

**How it shows.** At `READ COMMITTED`, a `COPY` leaves out a column whose default calls a `STABLE` function that reads a table. With no rows in the input, the default is still run, and its error fails the `COPY`. With `NULL ''`, a default that gives the empty string gets 0A000. For a distributed table, `REPEATABLE READ` avoids both.

**Cause.** To give [all rows one value](copy-mixes-snapshots.md), `fixDefaults` computes such a default before any input has come, and sends it as one more field of each row. In the text format, an empty field cannot be told from that `NULL` marker.

**What to try.** Compute the default when the first row comes, or keep its error until then. For the empty value, give the shards a `NULL` marker of the gateway's own and rewrite the input's. Neither has been tried.

**Test.** `TestCopyWithAStableDefaultThatFailsOrIsEmpty` in `test/transactions`.
