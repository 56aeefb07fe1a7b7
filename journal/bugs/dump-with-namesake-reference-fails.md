# A dump did not restore if two reference tables had one name

**Found by** a model testing the operator's tools.

**How it showed.** A distributed table's check read the reference table `limits` without naming its schema, and a schema that sorts later had a reference table `limits` too, as with one schema for each tenant. The restore was refused at the second `CREATE TABLE`.

**Cause.** A dump makes each table plain for one statement, and an unqualified name in a function is taken to mean every table of that name. [The earlier fix](dump-with-check-on-reference-fails.md) excused this only for the first such table, so that no role could stop another's table with a namesake.

**Fix.** The gateway now tells a restore by two signs: the role is `sluice`, as the manual says to use, and `check_function_bodies` is off, as every dump sets it. Such a `CREATE TABLE` is then accepted with a warning. The signs only turn a refusal of the DDL into a warning: the writes that shards could not check are refused all the same until the table is placed. Following each function's own search path was not built, since it would leave out the functions that have none.

**Cost.** None. Another role's restore is refused as before.

**Test.** `TestADumpRestoresReferenceTablesOfOneName` in `test/schema`, which failed first.
