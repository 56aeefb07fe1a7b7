# A long schema name in search_path sent statements to shard 0

Found by a model testing rights.

## How it showed

With a name of over 63 bytes as a string in `search_path`, reads saw shard 0 alone, and inserts went there.

## Cause

PostgreSQL cuts the path's names, and the gateway did not. It found no such table, and left the statement to shard 0, which found one.

## Fix

Names are cut between characters. And the gateway no longer trusts its failure to find a name that some schema has: it asks shard 0 what the name means, and refuses if that is one of the users' relations.

## Cost

A round trip for a statement that names such a table, which as a rule is about to fail. `CREATE TABLE` and a `WITH` query of such a name pay it too.

## Test

`TestALongSchemaInThePathIsCut` in `test/session`. No path is known that would still reach the refusal.
