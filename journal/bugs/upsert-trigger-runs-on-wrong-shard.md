# An upsert ran its trigger on the wrong shard

Found by a model testing keys across shards.

## How it showed

A `BEFORE INSERT` trigger used the rows of its row's shard key. Under `ON CONFLICT` on a global key it found none, stored NULL and lost its updates.

## Cause

The proposed row goes to the shard of the row in conflict. The trigger had been proved to stay with the proposed key, so it made no calls.

## Fix

On a table with a global key that `ON CONFLICT` can use, such a trigger calls for its distributed tables. If it cannot call, as when it is `STABLE` or changes a setting, an upsert that meets a row of another shard gets 0A000. A policy that reads distributed tables is still evaluated on the shard of the row in conflict.

## Cost

Those calls are made for plain inserts too, since a function has one body. Their time was not measured. The limits of calls now apply to such a trigger, among them that on the input of `COPY`.

## Test

`global_key_triggers.sql` in `test/sql`.

A model testing the fix measured its cost. The trigger calls for every insert, and not only for an upsert. With a global key and a `BEFORE INSERT` trigger that reads its own key's rows, 5,000 rows took 59 s in place of 0.6 s, on a crowded machine.
