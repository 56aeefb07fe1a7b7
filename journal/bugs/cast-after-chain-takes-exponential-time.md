# A cast after a chain of WITH queries took exponential time to plan

Found by a model testing the planner's fixes.

## How it showed

Fifteen `WITH` queries each used the previous one's column three times in a `CASE`, and the last was cast to `bigint`. Planning took 20 seconds, and `statement_timeout` did not end it.

## Cause

The search for object ids that become numbers followed a column to its expression anew at each mention. No release had that search. Two older ones, for casts to `regclass` and to times, did the same.

## Fix

All three remember their answer for each expression (`plan/follow.go`). The other searches through columns follow a single path. It costs a small map for each search.

## Test

`TestPlanningGrowsWithAChainsLength` in `internal/gateway/plan`.
