# A concurrent build waited for idle READ COMMITTED transactions

Found by a model testing limits.

## How it showed

After `SELECT count(*)` or `pg_advisory_xact_lock` in an idle `READ COMMITTED` transaction, `CREATE INDEX CONCURRENTLY` on another table waited until that ended. Migration tools take such a lock.

## Cause

There were two. A statement that announced a further batch, and then finished in the gateway, kept its snapshot pinned. And a backend rested with its last portal, which has a snapshot.

## Fix

A session that goes idle with no statement under way retires the snapshot. At `READ COMMITTED` a node closes the portal after each job.

## Cost

Seven more bytes to the backend for each such job.

## Test

`TestABuildPassesIdleReadCommittedTransactions` in `test/schema`.
