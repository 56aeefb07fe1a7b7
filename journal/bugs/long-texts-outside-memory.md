# Long statements took any amount of memory together

The journal on [memory](../memory.md) admitted it, and a model measured it.

## How it showed

Eight sessions, each with a statement of 330 kB, made a gateway grow by 603 MiB. Nothing limited the number of such sessions.

## Cause

A statement's trees take about 300 times its text while it is planned. Only the messages were counted.

## Fix

Texts of over 16 KiB take turns, so that a gateway plans at most 1 MiB of them at once. Long lists of constants do not count, since they are not parsed. The same load now takes 243 MiB.

A longer text is planned alone, [up to a limit](one-statement-takes-gigabytes.md). The wait ends after a minute with 53200. At first a statement [kept its turn while it waited for a lock](long-statement-waits-for-others-lock.md).

## Cost

Long statements are planned one after another.

## Test

`TestAGatewayKeepsToItsBoundsOnMemory` in `test/session`. It also holds unread cursors, gathered rows and large parameters to the manual's bounds.
