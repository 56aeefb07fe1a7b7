# A call with RETURNING could not move a row

Found by a model testing keys across shards.

**How it showed.** A function's `UPDATE ... RETURNING` of a shard key gave 0A000 if the row was on the function's shard.

**Cause.** The hidden trigger looked for the gateway's mark in the error context, which lacks a statement that is read through a cursor.

**Fix.** A step that has the mark says so in a setting. A role that forges it gains nothing, since a row that is left waiting stops the commit.

**Tests.** `global_key_handlers.sql`.
