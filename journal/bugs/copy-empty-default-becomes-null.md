# COPY stored NULL for an empty default

Found by a model testing clients and connectors.

## How it showed

In text format with `NULL ''`, a reference table's `DEFAULT ''` was stored as NULL.

## Cause

A computed value that equals the marker is hidden by escaping its bytes, and this one has none.

## Fix

The constant `''` is left to each copy. A computed default that turns out empty is refused under an empty marker.

## Cost

That refusal.

## Test

`TestCopiedDefaultsKeepTheirValues` in `test/sql`.
