# A renamed column ran a user's cast as the superuser

**Found by** a model testing rights.

**How it showed.** A block renamed the column of a deferrable key across shards, gave the name to a column of its own type, and inserted. Its cast ran as `postgres`.

**Cause.** `pg_sluice.watch` executes a text that names columns, and the text is replaced only when the statement has ended. With a column of the same type, it checked the wrong one.

**Fix.** The trigger carries the numbers of its columns and a digest of their names and types, and compares that before each use. The upgrade seals the existing ones. A bound `WHEN` cannot make the note, because that must wait until the constraint is due. Asking `pg_typeof` of the named column is not safe either: a missing column called `to_json` is taken for a call, which runs a user's cast.

**Cost.** One lookup in `pg_attribute` for each row of such a key. The block gets 0A000.

**Test.** `TestADeferredKeyReadsNoOtherColumnThanItsOwn` in `test/rights`.
