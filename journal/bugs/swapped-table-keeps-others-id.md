# A table that took another's name got its OID in the feed

Found by a model that tested the change feed.

## How it showed

Two tables with equal columns were published together. One was renamed away, and the other took its name. A consumer that was streaming then got the second one's rows under the first one's OID.

## Cause

A layout's id is a digest of its names and columns, and the version since which the table has had its OIDs. Both were equal, and the consumer's gateway had kept that layout.

## Fix

The version is renewed whenever the digest changes. No two tables get one name in one version, unless a single `DO` block gives it to both in turn.

## Cost

A table that gets an earlier layout back stores one more row on shard 0.

## Test

`TestATableThatIsMadeAgainHasItsOwnOID` in `test/feed`.
