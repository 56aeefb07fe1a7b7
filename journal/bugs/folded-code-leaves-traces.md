# Code that the planner runs leaves traces on a shared backend

Found by a model testing roles and rights. It is open.

**How it shows.** A function in a table's statistics calls one that runs `PREPARE mine`. Another session of that role then gets 42P05 from a query on the table. `DEALLOCATE ALL` runs there too. Once, after it had dropped the statement that was being planned, that query got a senseless 42601, so PostgreSQL may use freed memory then.

**Cause.** Such a function is refused when a statement calls it. But the planner runs the constant calls in statistics, indexes, partition keys and checks, which no proof of a query sees. So the statement counts as leaving no trace, and its backend is neither reset nor kept for its session. By the same reasoning a setting could stay, which we tried once and did not see.

**What is closed.** Replacing one of the node's statements takes its random name, which [notices no longer give](statistics-function-prints-hidden-rows.md). `EXECUTE` of such text gets 0A000.

**What to try.** Make a function that may never be called raise that refusal in its own body, in SQL as in PL/pgSQL. And count a table's folded functions as code of each query on it.

**Test.** `TestWhatFoldedCodeLeavesOnABackend` in `test/calls`, as a known bug.
