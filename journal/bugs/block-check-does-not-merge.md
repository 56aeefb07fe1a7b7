# A block's check on the clock does not match an older one

Found by a model looking for siblings of [the same fault beside a new column](check-beside-new-column-does-not-merge.md). It is open, and loses nothing.

## How it shows

A `DO` block adds a named check with `CURRENT_DATE` to a table whose partition has it, and gets 42710. Or it makes a table with its parent's check, and cannot attach it. As plain statements both work.

## Cause

Stored keywords are wrapped when a statement ends, and unwrapped only before a plain statement that repeats them. So a block's new check differs from the old one.

## What to try

Unwrap and wrap around each command of a block, in its event triggers. This has not been tried.

## Test

`TestABlocksCheckOnTheClockMeetsAPartitions` in `test/schema`, marked as a known bug.
