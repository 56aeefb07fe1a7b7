# A cascade deleted the child that a trigger had just inserted

Found by a model trying what other systems' users have reported.

## How it showed

A parent's `AFTER DELETE` trigger inserted it again, with a new child. The statement succeeded, and the child was gone.

## Cause

Actions across shards run when the statement ends, or before a call. The trigger made no call if the child lay on its own shard. On a plain parent it did call, but nothing told the gateway that the statement had come to its `AFTER` triggers, so the action was put off.

## Fix

In such a trigger, a statement that adds children always calls, and a plain parent gets a cue. A declared function makes no calls, and is not covered.

## Cost

A call for each such statement.

## Test

`crossing_revived.sql` in `test/sql`.
