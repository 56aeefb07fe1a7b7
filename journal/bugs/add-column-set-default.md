# Old rows got a column's second default

Found by a model comparing migrations with PostgreSQL.

## How it showed

After `ADD COLUMN c ... DEFAULT a, ALTER c SET DEFAULT b`, old rows had `b`, or were numbered where they should be NULL, or the copies of a reference table differed.

## Cause

Repairs went by the default that the column had in the end.

## Fix

They go by the one that it was added with. The catalog serves while no subcommand or later command has replaced that default, since its names are then the current ones. Otherwise the expression comes from the command's text. A column that PostgreSQL gave neither a stored value nor a rewrite is left alone.

## Cost

Refused if the table has rows: a block that numbers a new column from a sequence and then drops the sequence.

## Test

`TestOldRowsGetTheDefaultThatAColumnWasAddedWith` in `test/schema`.
