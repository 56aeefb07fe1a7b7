# A temporary table's name showed the values behind a view

Found by a model testing rights.

## How it showed

With a temporary table named `text`, an error quoted a hidden value.

## Cause

A view's `card::text` was looked up again, and temporary types come first.

## Fix

Types in definitions are qualified when they are hidden. The gateway's own rewrites have bare types too, so a step that still has a hidden one is refused.

## Cost

A rewritten statement may be refused while a temporary table has a built-in type's name.

## Test

`test/sql/testdata/bindings.sql`.
