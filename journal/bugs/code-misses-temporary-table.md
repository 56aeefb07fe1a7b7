# Code on other shards misses a temporary table

Found by a model comparing clients' SQL with PostgreSQL.

**How it showed.** A common audit trigger reads the application's user from a temporary table, and stores `nobody` on `undefined_table`. Rows off shard 0 got `nobody`, and a reference table's copies were committed different. Without a handler the write got 42P01.

**Cause.** A name that no relation has counted for nothing in a function's reach. The planner only noticed a temporary table in the body of a function that the statement itself called.

**Fix.** Such names are now one of code's effects, `Absent`, and so pass through callers, triggers and policies. A distributed table's row trigger makes a call for each statement that has one. A query whose function reaches an existing temporary table runs that function on shard 0. What must run beside the rows and cannot call gets 0A000, and only while the temporary table exists.

**Not built.** Giving every absent name the reach of shard 0 is shorter. It would refuse a migration that makes a reference table's trigger before the table that the trigger names.

**Cost.** While the table exists, such a trigger takes a call for each row. At first it [always did](absent-table-slows-trigger.md). The names of `WITH` queries and aliases are left out, or ordinary triggers would pay that too.

**Test.** `temporary_in_code.sql` in `test/sql`.

**A hole in the first fix.** A model trying it found `aliased-temporary-table-is-missed`: any alias hid its name, also in `FROM actor AS actor`. An alias now counts only if `FOR UPDATE OF` names it, which is the one place where it looks like a table.
