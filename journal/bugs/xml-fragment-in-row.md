# A row with an XML fragment could not pass between shards

**Found by** a model testing SQL, beside [a row that shifted its time](row-value-shifts-time.md).

**How it showed.** Under `xmloption = document`, gathering a composite value or an array that held an XML fragment gave 2200M.

**Cause.** Gathered values travel as text, and the input function of `xml` goes by that setting. Only a bare value was read with `XMLPARSE`.

**Fix.** `sluice.read_value` reads whatever holds `xml`, under `xmloption = content`. The client's own constants are still read under the session's setting.

**Cost.** A call of that function for each such value.

**Test.** `documents.sql` in `test/sql`.
