# currval in a function gave an earlier value

Found by a model testing clients and connectors.

## How it showed

A transaction inserted rows with a serial on shard 0 and then on another shard. A function that wraps `currval` gave the first row's id.

## Cause

`currval` of a sequence that every shard draws from was refused only in a statement's own text. Stored code ran it on shard 0, whose backend knows only its own draws.

## Fix

A statement whose code may do that first has its backend forget all draws. What it then recalls it has drawn itself, and anything else is refused. Refusing such code outright would have stopped every trigger of a plain table that calls `lastval`.

## Cost

After such a statement, `currval` is refused for other sequences too, until they are drawn from again.

## Test

`test/sql/testdata/far_defaults.sql`.
