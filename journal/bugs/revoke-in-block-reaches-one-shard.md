# REVOKE of a role in a block reached shard 0 alone

Found by a model testing rights.

## How it showed

A block that read a plain table revoked a membership. `pg_has_role` said false, but the role kept its rights on all other shards. `REASSIGN OWNED` went the same way.

## Cause

Statements on roles fire no event trigger, so they were not noted, and the digest that compares shards left roles out.

## Fix

Shard 0 compares memberships before and after the block, and the other shards get the `GRANT` and `REVOKE` that make the difference, as the session's role. The digest covers memberships, owners and privileges, so whatever that does not reproduce is refused.

## Cost

`REASSIGN OWNED` is refused in a block that also uses plain tables. It never reached the other shards.

## Test

`TestABlocksRoleStatementsReachAllShards` in `test/schema`. It was written after the fix. The tester's script showed the fault before.
