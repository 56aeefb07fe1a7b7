# `EXECUTE` passed the shard's own `TG_RELID`

Found by a model testing the fixes to stored code.

**How it showed.** An audit trigger that looked its columns up by `USING TG_RELID` logged NULL for rows off shard 0.

**Cause.** [The first fix](trigger-reads-catalog-by-wrong-id.md) was in the binding of static statements.

**Fix.** Where `TG_RELID` goes into the text or the parameters as a number, a call fetches the id that clients know.

**Test.** `TestIdsPassBetweenATriggerAndItsCalls` in `test/calls`.

**Cost and what is left.** One more call.
