# An outdated file brought back the pages that vacuum had cut off

Found by a model testing failovers and disks.

## How it showed

Deleted rows were counted, and copied into another table on all members.

## Cause

A truncation made the bounds forget its pages, and a page without a bound passed.

## Fix

The bounds keep each relation's last truncation. A page behind it must have no position, or a later one. The last is enough, since pages before it have been logged since any earlier one.

## What did not work

A greatest length would not do: PostgreSQL extends files without a record. A grade of its own for each removed page would have counted toward the least length.

## Cost

About 600 bytes of memory for each relation that has been truncated.

## Test

`TestPagesThatVacuumHasRemovedStayAway`.
