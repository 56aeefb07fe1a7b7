# A view was refused for an overload that was older than it

Found by a model testing the fixes to schema changes.

## How it showed

A view across shards called `label(anyelement)`. It got 0A000 because `label(boolean)` existed too, although no call could mean that. The last release answered it.

## Cause

[The guard against later overloads](refresh-binds-others-function.md) went by name and number of arguments alone.

## Fix

An overload with a lower OID than the view's was there when PostgreSQL resolved the call, and lost. That is not so if it was renamed since, so it must also have the called function's owner, who could replace that function anyway.

## Cost

An overload that is newer than the view is refused even if it does not fit. Dropping the view and creating it again helps.

## Test

`TestAViewMayCallAFunctionThatWasOverloadedBeforeIt` in `test/schema`.
