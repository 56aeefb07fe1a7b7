# A `TRUNCATE` in stored code was sent with the wrong options

**Found by** a model testing the import and the feed.

**How it showed.** `RESTART IDENTITY` and `CASCADE` were lost, or taken from another statement.

**Cause.** They were read from the client's text.

**Fix.** They are read from the statement that PL/pgSQL runs. A function in SQL has no such frame, and still goes by the client's text.

**Cost.** None.

**Test.** `TestATruncateInCodeHasItsOwnOptions` in `test/feed`.
