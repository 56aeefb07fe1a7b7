# An update of a second unique key told of a commit that was then lost

Found by a model testing commits and elections.

## How it showed

While replication stalled, one client deleted the row that had an email address, and another gave that address to a second row and was shown the result. The primary died, and the first row was back.

## Cause

An answer waits only for the commits that it could reveal. Both statements named their rows by primary key, so they seemed unrelated. But the check of the other unique key looks at other rows.

## Fix

`Access.Probes` marks a write that may add an entry to another unique index, and its answer waits for all commits on its table and shard key. The proposal was to end `Pointed` for it. The columns of a partial or expression index are not in the catalog, so that would have hit every update of a table with an index on `lower(email)`, and cost them 40001s for what is only a matter of when to answer.

## Cost

Such answers wait for more flushes.

## Test

`TestSecondUniqueKeyTellsOfNoLostCommit` in `test/failover`.
