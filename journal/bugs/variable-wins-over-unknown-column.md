# A variable won over a column that the gateway did not know

**Found by** a model testing names in stored code.

**How it showed.** Beside `unnest` of a `tsvector` variable, a call took `lexeme` for the function's argument. PostgreSQL gives 42702. The same went for the fields of an array of rows, and for overloaded functions with named results.

**Cause.** Such a source's columns depend on the variables' types, which only the call tells.

**Fix.** The parameter is marked. At the first call with those types, a shard describes the statement with `(SELECT (name).field FROM (SELECT $1 AS field) AS name)` in its place. PostgreSQL takes a name for a column at any level before it takes it for a row, so this fails just when a column is in sight. The gateway needs no rules of scope for that.

Describing the statement with the bare name was the first idea. But then the usual case is the one that fails, and an error on a shard ends the transaction.

**A regression,** which a model found before any release had it: `ANY (variable)` became the form of `ANY` that takes a subquery, and working functions got 42883. The subquery is now inside `COALESCE`. The question is also asked outside the transaction, unless that has changed the schema, and any other failure of it is ignored. So the name goes unchecked if shard 0 does not answer within a second.

**Cost.** One description for each statement and list of types. A hundred such calls took 609 ms, against 592 before.

**Test.** `test/sql/testdata/doubtful_names.sql`.
