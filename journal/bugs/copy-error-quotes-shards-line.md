# COPY's errors spoke of the shard's input

Found by a model that loaded 991 saved files on Sluice and on PostgreSQL.

**How it showed.** If the table had a `serial` column that the file lacked, an error quoted a line that was not in the file, and `HEADER match` gave the wrong field number. An empty file with `HEADER match` said `line unknown`. Under `client_encoding = WIN1252`, a byte with no character gave an error that named no line.

**Cause.** The gateway puts computed columns before each row, and mended only the line's number. The session converts the input before any line is counted.

**Fix.** The router keeps the first 101 bytes of each row that it changes, and quotes those as PostgreSQL would. Field numbers are lowered by the columns that it added. A byte that cannot be converted ends the input with one that is no UTF-8, so that a shard counts the lines, also for a table that needs no router.

**Not chosen.** Adding the columns at the end would keep the quote's start, but a row that lacks a field would then take the serial for it. Cutting the added fields out of the shard's quote needs no memory, but gives less than 100 bytes, or nothing after a long default. It remains for lines in other encodings, which only the shard can convert.

**Cost.** A copy of up to 101 bytes a changed row, and 8 MiB at most. An error about a row before those has no quote.

**Test.** `TestCopyErrorsSpeakOfTheClientsFile` in `test/differential`. `TestCopyInput` now compares the whole context.
