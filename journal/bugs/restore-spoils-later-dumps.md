# After a restore, a user's view named a retired one

Found by a model testing the operator's tools.

## How it showed

A view of `sluice.additive_columns` read `sluice."retired 16633"` after `sluice restore` or an upgrade, and the cluster's dump did not restore.

## Cause

Sluice's views are renamed and made anew, since a prepared transaction may hold a lock on them. A user's view keeps the old one.

## Fix

A view that a user's object needs is replaced in place. It is still retired if a prepared transaction has it locked, or if its columns have changed.

## Cost

An upgrade waits up to 100 ms for each such view.

## Test

`TestInstallReplacesWhatAnotherReleaseDefined` in `internal/catalog`.
