# A long idle connection's id read expired, and then committed

Found by a model testing drivers.

## How it showed

After more idle time than the retention, a lookup of a running transaction said `expired`. The transaction then committed.

## Cause

Drivers read no announcement while idle, so the application notes a spelling that has expired. The lookup gave that answer from its first poll, before the one that fences. And no row says whether an id so old was once committed and purged.

## Fix

An expired id is fenced like any other.

A session that begins to use a renewed id first commits a *renewal*, an outcome row under an unlisted number that follows from the id. A lookup that would say `expired` looks for that. If it is still kept, so would a commit be, and the answer is `aborted`. Shards' watermarks differ, so a shard now also tells of an expired commit that it still has.

Asking all gateways for the session would have needed no row, but fails after the crash for which lookups exist.

## Cost

One more commit for the first write after an id was renewed, which is at most once an hour for a session. A lookup of an expired id leaves fences. If the gateway dies before the renewal commits, the answer stays `expired`.

## Test

`TestALongIdleSessionsIDCanBeLookedUp` in `test/session`.
