# An update during a split stopped the feed for good

Found by a model testing the feed's consumers.

## How it showed

A publication filtered on a column outside the replica identity, so updates got 42P10, as on PostgreSQL. During a split's deletion one committed. Every stream then ended at it, with "the change feed's log is malformed".

## Cause

Publications pretend to have no updates and deletes while strays are deleted, which turns PostgreSQL's checks off. The capture trigger stood in only for that of a missing identity. An update that left the filter became a delete, without the old row that a delete needs.

## Fix

The trigger also raises 42P10 if a filter uses a column outside the identity, or a list of columns lacks one of it. That verdict is part of the trigger's id, so an upgrade replaces just the triggers that it concerns.

## Cost

One more look at the catalog for each published table that DDL touches.

## Test

`TestFiltersAndColumnListsMustFitTheIdentityDuringASplit` in `test/feed`.
