# Checking claims where they are used

A shard trusts a statement's `Access`. One that is too narrow gives a wrong answer only beside the right concurrent commit, so tests seldom meet it. `test/claims` compared whole statements with the locks of a plain PostgreSQL, in the scripts and one generator. It saw no steps, no calls, none of the gateway's own statements, and no keys.

Now the primary of a cluster under test puts a function before a statement and one after it (`shard/overreach`). The second fails the statement if the backend shows more than was claimed, and the node's log then fails the test or the run of `sluice verify`.
