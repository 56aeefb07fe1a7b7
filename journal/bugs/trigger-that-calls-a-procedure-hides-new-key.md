# A key that a trigger changed through CALL was missed

Found by a model testing what transactions see.

## How it showed

A trigger ran `CALL fold(NEW.name)`, whose argument is `INOUT`. The commit claimed only the key that the `INSERT` gave, so readers of the stored key missed it.

## Cause

The reader of PL/pgSQL noted every name among a call's arguments as assigned, but a field as if it were a variable.

## Fix

It notes the fields too. They count as assigned if any procedure that the code calls has an output argument. Counting them always would have refused `CALL audit(NEW.key)`, since the proof that a trigger stays on its shard uses the same list.

## Cost

A trigger that passes its key to a procedure with output arguments, and also uses a distributed table by that key, is now refused.

## Test

`TestSnapshotDoesNotPassARowThatGotTheKey` in `test/transactions`.
