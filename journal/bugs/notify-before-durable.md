# Listeners heard of lost commits, twice, and out of order

Found by a model testing drivers and the protocol.

## How it showed

After a failover a listener had heard a transaction whose id read `aborted`, and a retried one twice. With no fault, a notification now and then overtook one that had committed before it.

## Cause

A notification is a row, but its statement claimed to write nothing. So the listeners' read waited neither for that commit to be durable, nor for a participant to apply it. A prepared one had an empty footprint after a failover too.

## Fix

It claims the table `Notifications`, which has a bit of its own in the sets of tables.

## Cost

Listeners wait for commits in doubt that notify. A statement of unknown reach counts such a commit as a change of what it read.

## Test

`TestListenerHearsOfNoLostCommit` in `test/failover`, and `TestNotificationIsAWrite` in `internal/gateway/plan`. No test forces the wrong order; its script sends for a minute.
