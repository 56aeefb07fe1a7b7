# Beside DDL, a statement got a later statement's error

Found by a model recording histories.

## How it showed

`BEGIN; UPDATE a ...; INSERT INTO b ...` was answered with a duplicate key for the `UPDATE`, which had waited for an `ALTER TABLE`.

## Cause

`Run.stale` waits for all calls before it takes a statement back, and returned any error among them as that statement's.

## Fix

An error of a later statement now restarts the transaction. Its branch has failed, so the statements cannot simply be sent again.

## Cost

If the client has a result already, it gets 40001 where PostgreSQL would give the later error.

## Test

`TestAnErrorStaysWithItsStatementBesideDDL` in `test/session`.
