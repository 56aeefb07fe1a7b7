# A cursor's parameter hid the function's variable

Found by a model testing stored code across shards.

**How it showed.** Within `FOR r IN c(x)`, a function's argument had the value of the cursor's parameter of that name. Rows were stored for the wrong user.

**Cause.** The parameters were declared in a block around the whole loop.

**Fix.** If the loop's body may use the name, also through another cursor, the parameter is renamed in the cursor's query. An alias for the outer variable was considered, but does not help where the body means a column.

**Test.** `test/sql/testdata/calling_names.sql`.

**Cost and what is left.** Such a loop gets 0A000 under `#variable_conflict use_column`, and so does a cursor that is opened where another variable hides one of its query's. A renamed parameter that is also a column of the query means the parameter, where PostgreSQL gives 42702.
