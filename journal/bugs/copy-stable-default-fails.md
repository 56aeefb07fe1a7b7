# COPY failed on a STABLE default that was empty or was not needed

**Found by** a model trying to break recent fixes.

**How it showed.** At `READ COMMITTED`, a `COPY` left out a column whose default calls a `STABLE` function that reads a table. With no rows in the input, the default was still run, and its error failed the `COPY`. With `NULL ''`, a default that gave the empty string got 0A000.

**Cause.** To give [all rows one value](copy-mixes-snapshots.md), such a default was computed before any input had come, and sent as one more field of each row. In the text format, an empty field cannot be told from that `NULL` marker.

**Fix.** That special case is gone. Each row's shard computes the default again, on a snapshot that all of them share. A reference table's defaults are computed for the rows that have come.

**Test.** `TestCopyWithAStableDefaultThatFailsOrIsEmpty` in `test/transactions`.
