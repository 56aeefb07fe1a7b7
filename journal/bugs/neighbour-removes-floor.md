# A container removed its neighbour's floor

Found by a model testing failovers and disks.

## How it showed

Where containers shared `/dev/shm`, a shard with one member down stayed down after the others restarted.

## Cause

The sweep took a directory that it could not see for one that was gone.

## Fix

A floor names its process's mount namespace and mounts. Only a node with the same view may remove it.

## Cost

A removed member's 4 KiB may stay until the machine reboots.

## Test

`TestSweepSparesTheFloorOfAnotherContainer`.
