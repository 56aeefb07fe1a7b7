# An upsert ran its trigger on the wrong shard

Found by a model testing keys across shards.

## How it showed

A `BEFORE INSERT` trigger used the rows of its row's shard key. Under `ON CONFLICT` on a global key it found none, stored NULL and lost its updates.

## Cause

The proposed row goes to the shard of the row in conflict. The trigger had been proved to stay with the proposed key, so it made no calls.

## Fix

On a table with a global key that `ON CONFLICT` can use, such a trigger calls for its distributed tables. If it cannot call, as when it is `STABLE` or changes a setting, an upsert that meets a row of another shard gets 0A000. A policy that reads distributed tables is still evaluated on the shard of the row in conflict.

## Cost

The limits of calls now apply to such a trigger, among them that on the input of `COPY`.

## Test

`global_key_triggers.sql` in `test/sql`.

## It made bulk inserts a hundred times slower

A model testing the fix found that plain inserts made those calls too. Such a trigger now has two bodies in one function, and runs its own for a row that is on its shard (`catalog/homerow.go`). Shards take turns row by row only in an upsert that has met a row elsewhere. 2,000 rows take 0.34 s in place of 15.7 s, and 0.14 s without the trigger. An error in the body with calls has a later line number than PostgreSQL's.

`TestABeforeTriggerMakesNoCallForARowAtHome` shows it.

## The two bodies stopped moves

An update of the shard key then got 0A000 if the trigger also fired for updates, since it counted as bound to one shard again. An update now chooses its body by the new key, as an insert does. `moved_with_triggers.sql` shows it.
