# A planned switch left an open transaction's files on all disks

Found by a model testing failovers and disks.

## How it showed

98 MB of an uncommitted table stayed for good.

## Cause

A handover stops PostgreSQL as a crash would, so no abort record removed the file.

## Fix

A primary that hands over first ends the transactions that hold a relation's strongest lock, and flushes their aborts. It allows that 200 ms. A real crash still leaves such files, as on any PostgreSQL.

## Cost

Two queries in each planned handover, and up to 200 ms if the disk hangs.

## Test

`TestSwitchLeavesNoFilesOfAnOpenTransaction`.
