# A slow machine restarted a transaction that began with LOCK

## How it showed

`TestTransactionsOnTheirOwnRowsNeverRestart` failed once, at a load of 200. The statement after `LOCK ... IN ROW EXCLUSIVE MODE` got 40001, "could not take one snapshot on all its shards in time".

## Cause

After a leading `LOCK`, each shard held all commits back until its backend had taken PostgreSQL's own snapshot. A hold lapses once it has kept a commit waiting for a second. The `LOCK` had been answered, so nothing could be replayed. Freezing the backend for a second shows it every time.

That way exists because PostgreSQL refuses an import once a transaction has an xid or a savepoint. But of the locks only `ACCESS EXCLUSIVE` brings an xid.

## Options

| Option | Why not |
| --- | --- |
| Trying again on the shards that were late | The others have their snapshots by then, so the next read of a busy table there fails. |
| A third round that renews the holds | The last hop still has a second. |
| Letting go of the locks, and beginning anew | The client may have acted on having them. |
| A hold without a limit | One frozen backend would stop all of a shard's commits. |

## Fix

The branch imports its snapshot if it can (`shard/core/anchor.go`). No time matters then, and no commit is held. A read-only branch leaves the node's own savepoint for that moment.

Running the test with every such limit cut to a millisecond showed one sibling. A branch about to import waited only a second for commits on other keys, and a later read of one's table then failed. A commit that is decided depends on no other shard, so it is now waited for as long as one on the statement's own keys.

## What is left

An undecided commit is still passed after a second, since its home or gateway may hang. So a home that stands still for that long can cost others a restart.

`ACCESS EXCLUSIVE` cannot import. Nor can a lock under a savepoint, which includes `SHARE` and stronger on several shards. Their holds now last 4 s, which is more than a link may be silent, and less than the 5 s for which others wait for a commit. If a gateway freezes in that round trip, commits wait until its link ends, for 3 s in place of one.

## Tests

`TestSlowSnapshotAfterALockRestartsNobody` in `test/transactions`, and `internal/shard/core/anchor_test.go`.
