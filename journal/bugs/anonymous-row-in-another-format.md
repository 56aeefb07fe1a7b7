# An anonymous row cannot be fetched in another format

**This bug is open.** It loses nothing and answers nothing wrongly.

**Found by** a model following a tester's lead about asyncpg, which asks for binary rows.

**How it shows.** After `DECLARE c CURSOR WITH HOLD FOR SELECT (k, n) FROM t`, a binary `FETCH` gets 0A000. So does any cursor that cannot simply start again, as at `READ COMMITTED`.

**Cause.** A cursor's rows are made before they are fetched, and [converted](cursor-old-settings.md) if the format differs. The text of an anonymous row does not say what types its fields have.

**What was weighed.** Making such columns in binary, which names the types, and converting them for clients that want text. But some types have no binary form, and a `regclass` has a shard's own number in it. That would break the common case to mend the rare one. The error now has a hint.

**Test.** `TestABinaryFetchOfAnAnonymousRow` in `test/session`.
