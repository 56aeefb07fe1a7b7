# Rows that change shards get false errors

Found by a model that tried what the manual admits.

**How it showed.** Sound updates of a shard key get 23503 for a `NOT VALID` key or under `NO ACTION`, or 42501 if the owner has revoked its own `DELETE`.

**Cause.** A row moves by a `DELETE` and an `INSERT`, with its owner's rights and a check of all its foreign keys. `NO ACTION` is checked before rows arrive.

**Fix.** None yet. **This bug is open.** An arriving row would have to say which of its columns have changed.

**Tests.** `TestMovesThatGetFalseErrors` shows the first.
