# lock_timeout did not end the wait of a description

Found by a model trying faults that other systems have had.

## How it showed

With `lock_timeout = 1s`, a statement that the gateway had not described since the last DDL waited for as long as the table was locked.

## Cause

Each question outside the transaction built its own Request, and none had the session's `LockTimeout`. A shard parks such a Request, and cancels each try before PostgreSQL's own timeout fires.

## Fix

`Env.outside` builds them all, with the timeout. The session's own questions carry it too.

## Cost

None. The description that sessions share is tried first, so the error can come after twice the timeout, or a second later.

## Test

`TestLockTimeoutCoversADescription` in `test/session`.
