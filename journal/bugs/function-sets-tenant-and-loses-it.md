# A function's setting was lost at the commit

Found by a model testing rights.

## How it showed

After `SET LOCAL app.tenant = 2`, a function set 2 for the session. After the commit the session was tenant 1 again, and read that tenant's rows.

## Cause

The session takes over a value that differs from the one in force. This one did not.

## Fix

Custom settings and `search_path` are [marked on the backend](guarded-function-loses-tenant.md). The role, numbers and Booleans take no mark, and PostgreSQL shows whether a value is local only by ending the transaction. So that is how it is asked.

Before a statement whose code may make a local value last, each shard's backend gets the session's value, and the local one over it. The branches that ran the code get an xid, so that they commit even if they only read. After `PREPARE TRANSACTION` or `COMMIT`, the node reads the setting and sends it with its answer. It does so in a pipeline of its own, since an error behind a commit would end its term.

If the home's answer is lost, or shards show different values whose order cannot be told, the value is unknown. The session's statements then fail with 55000 until it sets or resets that setting. It never goes on under a guess.

Settings that the gateway enforces need none of this: a backend has a value for one only if code has set it.

A sibling was found by reading. If a shard's refusal had a statement planned again, and only the new plan set anything, nothing was taken over. That now restarts the transaction.

| Tried or weighed | Fault |
| --- | --- |
| Take over every value that code may have set. | A trigger that sets a user only where none is set would turn each `SET LOCAL` into the session's. |
| Read the code, and take the value over if it is sure to be set. | This was the first fix. It could not answer for triggers, strict functions or conditions, and is deleted. |
| Tell by `pg_settings.source`, or by ending a subtransaction. | The source is `session` either way, and PostgreSQL restores a masked value only at the top level. |

## Cost

A transaction in which such a statement meets a local value that takes no mark needs every shard, and two more round trips for the statement. Each Request and Done has one more byte.

## Test

`TestCodeSetsUnderAConditionWhatWasSetLocally`, `TestCodeSetsForTheSessionWhatWasSetLocally` and `TestASettingOfAFunctionJustReplacedIsTakenOver` in `test/session`. `TestASettingThatWasLostWithACommitsAnswerIsNotGuessed` there, and `TestWhatBackendsShowAfterTheCommitSettlesASetting` in `internal/gateway/session/settings`, have the unknown value.
