# A `TRUNCATE` in stored code was sent with the wrong options

**Found by** a model testing the import and the feed.

**How it showed.** `RESTART IDENTITY` and `CASCADE` were lost, or taken from another statement.

**Cause.** They were read from the client's text.

**Fix.** They are read from the statement that PL/pgSQL runs. The frame of a function in SQL has only its name and the statement's number, so that statement is found in its body. Among namesakes that truncate there too, or the statements of one `EXECUTE`, one that names the table is taken, then one that cascades, and then one in its schema. An `EXECUTE` that truncates one table twice with different options gave both the same, as a later tester showed, and is now refused.

**Cost.** None.

**Test.** `TestATruncateInCodeHasItsOwnOptions` in `test/feed`.
