# COPY computed defaults with the caller's functions and types

Found by a model reading the fix for stored definitions, and reproduced by the model that fixed it.

## How it showed

A key had `DEFAULT quote_literal(1)`, and a function `quote_literal(int)` was created later. `COPY` stored that function's result. With `pg_catalog` late in the search path, a domain named `text` cut the value, and a user's `#>>` replaced dates.

## Cause

Shard 0 computes such defaults from their text, in which the catalog leaves PostgreSQL's own names bare. `INSERT` already qualified them.

## Fix

The whole query passes through the same `KeepBindings`. The query that reads unusual spellings of keys qualifies its operator.

That refused any computed default of a `char(n)` column, as a model testing the fix found (`copy-with-char-default-refused`): the printer gives `pg_catalog.bpchar` a length. The query now has the bare name, and is printed only if a name in it has to be qualified.

## Cost

One more parse for each batch of 50,000 rows.

## Test

`TestCopyKeepsTheBindingsOfDefaults` and `TestCopyComputesDefaultsOfFixedLength` in `test/sql`.
