# An immutable function read an empty table

**Found by** a model following leads from the code.

**How it showed.** PostGIS's `standardize_address` gave two answers for one address, since its lexicon was a plain table.

**Cause.** A compiled function that is declared `IMMUTABLE` runs on any shard, and this one reads the tables that its arguments name.

**Fix.** It is listed as one that runs unknown SQL. Another such function would still be taken at its word.

**Cost.** It is refused once any table is distributed, even with a lexicon that is a reference table.

**Test.** `TestAnImmutableFunctionThatReadsTablesIsNotTakenAtItsWord` in `internal/catalog`.
