# FOREACH failed at a NULL row that could hold a time

**Found by** a model reproducing what the journal had admitted.

**How it showed.** A PL/pgSQL function looped with `FOREACH` over a computed array of rows that have a time. A NULL element beside another gave 42804.

**Cause.** The guard against `now` as text put each element in a `record` before it assigned the real target. A NULL leaves that record without a type, and PL/pgSQL had planned each expression on it for the first one's.

**Fix.** The guard looks at the whole array before the loop, which then assigns the real target itself. Sluice's function stays behind an `IF`, so a dump still runs on plain PostgreSQL. Stored functions get the new guard at the next change of the schema.

**Cost.** A row that would read a shard's clock is refused even if the loop would have left before it.

**Test.** `TestForeachMeetsANullRowThatHoldsATime` in `test/sql`.
