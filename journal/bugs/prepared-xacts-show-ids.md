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

Not checked: `pg_stat_activity` may show the `PREPARE TRANSACTION` for an instant to sessions of the same role.

## Test

`TestNoClientSeesAPreparedTransactionsName` in `test/schema`, and `TestWhatAnOrdinaryRoleCanUseHasAReason` in `internal/catalog`.
