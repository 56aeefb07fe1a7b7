# A dump did not restore if a row type had "today" in its text

**Found by** a model testing the archive and dumps, as a lead without a script.

**How it showed.** A composite column had a text field and a date. `INSERT` took `ROW('call me today', '2020-01-01')`, but `COPY` refused the same value with 0A000. So the cluster's own dump did not restore, and such a database could not move in.

**Cause.** `COPY` refuses a time such as `today`, which each shard would read from its own clock. It looked for those words in the whole value of any type that contains a time.

**Fix.** `Catalog.MayTakeClock` takes a row apart, and looks only at its times. It does the same for an array of rows in the form that PostgreSQL prints. Any other form, and a range of rows, is refused as before.

**Cost.** None for a value without such a word.

**Test.** `TestADumpRestoresProseBesideATime` in `test/schema`, which failed first.
