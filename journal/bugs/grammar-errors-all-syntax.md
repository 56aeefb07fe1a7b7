# Every error of the grammar was 42601

**Found by** a model comparing errors with PostgreSQL's.

**How it showed.** `SELECT 1::float(0)` gave 42601 for 22023, and `ROWS UNBOUNDED FOLLOWING` for 42P20.

**Cause.** The built-in parser reports an error's message and not its SQLSTATE.

**Fix.** A table has the messages to which the grammar and the scanner give another code. It was made from a search of their source. Such errors still stop a whole Query before it runs, and come before 25P02. Their hints and details are not restored.

**Cost.** None.

**Test.** `grammar.sql` in `test/sql`.
