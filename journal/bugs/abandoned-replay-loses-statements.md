# An abandoned replay lost prepared statements

Found by a model reading the session's code, and testing failovers beside DDL.

## How it showed

A transaction had notified and prepared statements, and its replay failed at one of those. After the 40001 they were gone, and a name that had been prepared anew ran its old text.

## Cause

A replay undoes all changes to prepared statements, and makes them again as it goes. One that was given up stayed where it had stopped. Likewise it left the session outside a block if it had not reached the `BEGIN`.

## Fix

Whenever replies leave, the session notes how much of its journal they confirm, and whether it is in a block. An abandoned replay returns to that.

## Cost

Four words are stored for each batch.

## Test

`TestAnAbandonedReplayKeepsConfirmedStatements` in `test/session`.
