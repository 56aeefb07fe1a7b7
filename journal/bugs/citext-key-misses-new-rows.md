# A key that became citext left newer rows on wrong shards

Found by a model comparing migrations with PostgreSQL.

## How it showed

A migration at `REPEATABLE READ` read a table, another client committed mixed-case keys, and the migration made the key `citext`. Lookups then missed those rows.

## Cause

That change needs no rewrite, so the check of placement read under the old snapshot.

## Fix

Without a rewrite, the check first forces one, as moving rows does. It runs whenever the key's family changes, or its padding.

## Cost

Two rewrites at `REPEATABLE READ`, and none in autocommit.

## Test

`TestAKeysNewTypeCoversRowsAfterTheSnapshot` in `test/schema`.
