# One type with a collation made unrelated writes fail

**Found by** the SQL scripts of the tests, which share a cluster. One made such a type, and two others were then refused.

**How it showed.** Once any domain or table had a collation, a `MERGE` that gathered its source got 0A000 if it called a user's function or used a composite column. So did a write in `WITH` that returned such a column.

**Cause.** The planner then took every composite type, named type and user's function to bring a collation along. And a `MERGE` was refused for any collation, although only its key's can change which shard has the match.

**Fix.** It looks inside each type, and at the types that each function takes and gives. A `MERGE` is refused only if its text key may have a nondeterministic collation.

**A wrong answer beside it.** The new test showed that a gathered value which got its domain back also got the domain's collation, although its column or expression had another: `ORDER BY f(v)` sorted by the collation of `f`'s result type, where PostgreSQL takes that of `v`. Such a value now has the default collation until its own is lent to it.

**Cost.** A subquery for each gathered value of such a domain. A write in `WITH` that does return a value with a collation is still [refused](../../docs/compatibility.md#writes).

**Test.** `unrelated_collations.sql` in `test/sql`. `whole_rows.sql` and `documents.sql` have their first statements back.
