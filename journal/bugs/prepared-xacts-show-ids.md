# Any role read other sessions' transaction ids

Found by a model testing rights.

## How it showed

A role with no rights polled `pg_prepared_xacts`, and saw the secret part of another session's ids. Asking about its later ids would stop them from committing.

## Cause

A prepared transaction's name holds the whole id, so that a new primary can resolve it. The view is open to all.

## Fix

The view shows `sluice:` and the xid to anyone but the superuser, and the function behind it is closed. Closing the view would have broken monitoring that counts its rows. Replacing the function's body is not safe, since PostgreSQL calls a built-in by its OID whenever it does not inline.

A second test now lists all that an ordinary role can use in the schema `sluice`, and wants a reason for each thing that could give it more than its own rights.

## Cost

Clients cannot call `pg_prepared_xact()`.

## pg_stat_activity

It did show `PREPARE TRANSACTION` with the id while that ran, to the same role and its members, and so did the two functions behind it. Monitoring agents sample that text and send it elsewhere. `sluice.sessions` shows ids to the same role on purpose, and is left so.

| Way | Fault |
| --- | --- |
| `track_activities = off` | Operators would lose every backend's state and text. |
| Turning it off before each prepare | One more privileged statement in each commit. |
| Closing the functions, and wrapping them | Four views call one, and it goes by its caller's role. |
| Blanks before the name, as many as `track_activity_query_size` | A kilobyte more to send and scan for each prepare, which was not measured. Chosen. |

`COMMIT PREPARED` runs as the superuser, whose text no client can see. `TestNoActivityShowsATransactionsID` in `test/schema` covers the rest.

## Test

`TestNoClientSeesAPreparedTransactionsName` in `test/schema`, and `TestWhatAnOrdinaryRoleCanUseHasAReason` in `internal/catalog`.
