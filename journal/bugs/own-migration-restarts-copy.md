# A transaction could not copy into a table that it had altered

**Found by** a model testing [the check of a COPY's columns](migration-overtakes-copy.md). It was in no release.

**How it showed.** A transaction read a table through asyncpg, added a column, and loaded it by `COPY`. Each try got 40001.

**Cause.** The check did not ask who had changed the columns since their description.

**Fix.** If no other DDL has committed since then, the change is the transaction's own, and passes.

**Test.** `TestABlockCopiesIntoTheTableThatItHasChangedItself` in `test/session`.
