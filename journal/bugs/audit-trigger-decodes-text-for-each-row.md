# `current_query()` decoded the whole text at each call

Found by a model checking what the journal admitted.

**How it showed.** An `INSERT` of 4,000 rows took 15 to 23 s if its trigger called `current_query()`, and 0.08 s on PostgreSQL.

**Cause.** The text was hexadecimal JSON in the setting that has the clock. Each call decoded and parsed it, and each `now()` copied it.

**Fix.** A text of over 8 KiB is decoded once, into a setting of its own. PostgreSQL has no further string that only a superuser may set and that does nothing, so any role can change this one. Its SHA-256 stays with the clock, and a text that does not match gets 0A000.

**Test.** `TestALongTextIsNotDecodedForEachRow` in `test/sql`.

**Cost.** Each call still copies the text, as in PostgreSQL, and also hashes it.
