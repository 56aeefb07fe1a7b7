# An xml value lost its declaration between shards

Found by a model testing SQL.

## How it showed

An `INSERT` of `<?xml version="1.0" encoding="UTF-8"?><invoice/>` into a table with a `serial` shard key stored `<invoice/>`. So did an `UPDATE` of the key, and distributing a table with rows. A query that gathered the column read it so. Only `::text` shows that, since PostgreSQL's output drops the declaration too.

Nearby, `avg` of `real` values near 1e38 gave 22003.

## Cause

Values travel as their type's output, and `xml_out` is not exact. For an average, the shards computed a `sum` in `real` beside the wide one, only because its type had been asked for.

## Fix

What holds `xml` is cast to text before it is sent, inside arrays and rows too (`catalog/exact.go`). The receiver reads the same syntax as before. The narrow sum is left out unless the query has it.

[A `tsquery`](gathered-tsquery-is-regrouped.md) had the same fault.

## Cost

A cast for each value that holds `xml` and passes between shards. Arrays and rows that hold it are taken apart for that. It was not measured.

## Test

`documents.sql` and `TestDistributingKeepsXMLDeclarations` in `test/sql`.
