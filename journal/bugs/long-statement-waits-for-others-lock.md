# Long statements waited for a lock on another table

Found by a model trying to break recent fixes.

## How it showed

A prepared query of 20 kB across shards was first run while its table was locked. A statement of over 1 MiB on another table then got no answer until the lock went, and neither did any later text of over 16 KiB on that gateway. `statement_timeout` did not end their wait.

## Cause

Long texts [are planned in turns](long-texts-outside-memory.md), in the order of their arrival. The query kept its turn while a shard described its steps, and that waited for the lock. A statement's timeout started only after it was planned.

## Fix

A statement gives up its turn once a description has taken 250 ms, and queues again when that ends. Giving it up at once would let the trees of any number of statements pile up in ordinary use. The wait for a first turn now ends at `statement_timeout`. A cancel ended it already.

## Cost

The trees of statements that wait for a slow description are outside the bound on memory. Each such statement can still hold others up for 250 ms. The timeout starts anew once the statement is planned.

## Test

`TestALongStatementDoesNotWaitForAnothersLock` in `test/session`. The timeout of the wait has no test, since a client can no longer hold a turn for a chosen time.
