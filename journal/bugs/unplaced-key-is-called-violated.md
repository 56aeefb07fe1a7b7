# A foreign key that no shard can check was called violated

Found by a model testing migrations.

## How it showed

`ADD FOREIGN KEY` between tables that are not distributed by the key's columns gave 23503, although every row had its parent. So did `ADD COLUMN ... REFERENCES`, `VALIDATE CONSTRAINT` of a pending key, and each of these in a block. On empty tables the answer was a clear 0A000. Someone who trusted the error might have deleted the row that it named.

## Cause

A shard checks its own rows before the gateway has seen the new key. The gateway replaced that error only for a plain `ADD CONSTRAINT` that left out the child's shard key.

## Fix

It finds the key that the error names, in the catalog or in the command that failed, and asks the same question as for any key: do both rows lie on one shard? If not, it refuses. A block's command is read from the error's context.

## Cost

A true violation of such a key is refused too, since a shard cannot tell the two apart.

## Test

`TestAKeyThatNoShardCanCheckIsNotCalledViolated` in `test/schema`.
