# An upsert that only locked its row escaped the lock rule

Found by a model testing what transactions see.

## How it showed

Two buyers ran `INSERT ... ON CONFLICT DO UPDATE ... WHERE false`, counted and inserted, in turn. The second still counted 0, and one seat was sold twice.

## Cause

The lock rule leaves out the tables that a holder wrote, since whoever locks a changed row under an older snapshot fails anyway. This row was locked and not changed.

## Fix

An upsert with a condition claims its table as locked too, in stored code as well. So does an `UPDATE` or `DELETE` whose `BEFORE` trigger may return NULL, which locks in the same way and was found by reading. A statement of unknown reach keeps those locks in its claim, since PostgreSQL's list of locks does not show them.

## Cost

What follows such a write can get 40001, as after `FOR UPDATE`.

## Test

`TestWriteThatOnlyLocksKeepsTheLockRule` in `test/transactions`.
