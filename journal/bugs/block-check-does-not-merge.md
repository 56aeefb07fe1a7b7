# A block's check on the clock does not match an older one

Found by a model looking for siblings of [the same fault beside a new column](check-beside-new-column-does-not-merge.md). It lost nothing.

## How it shows

A `DO` block adds a named check with `CURRENT_DATE` to a table whose partition has it, and gets 42710. Or it makes a table with its parent's check, and cannot attach it. As plain statements both work.

## Cause

Stored keywords are wrapped when a statement ends, and unwrapped only before a plain statement that repeats them. So a block's new check differs from the old one.

## Fix

The event triggers do for each `ALTER TABLE` or `CREATE TABLE` of a block that has `CHECK` what the gateway does for a plain statement. Before it they unwrap the checks that its text names, in the families of the tables that it names. After it they wrap all new checks.

Unwrapping once, before the block, was weighed. A branch that is not taken would then leave a parent's check bare beside a wrapped one that the block attaches.

## Cost

Such a command reads `pg_constraint` twice more.

## Test

`TestACheckOnTheClockMeetsAnOlderOne` in `test/schema`.
