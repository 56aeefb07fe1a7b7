# FOREACH fails at a NULL row that could hold a time

**Still open.** It loses nothing and answers nothing wrongly.

**Found by** a model reproducing what the journal had admitted.

**How it shows.** A PL/pgSQL function loops with `FOREACH` over an array of rows that have a time, and the array is not a plain variable. A NULL element after another gives 42804. Assigning the array to a variable first avoids it.

**Cause.** The guard against `now` as text puts each element in a `record` before it assigns the real target. A NULL leaves that record without a type, and PL/pgSQL has planned each expression on it for the first one's.

**Not tried.** The guard could check the whole array before the loop. That needs a function of Sluice's in every such body, also where no clock word ever comes, so a dump of it would not run on plain PostgreSQL.

**Test.** `TestForeachMeetsANullRowThatHoldsATime` in `test/sql`, which is expected to fail.
