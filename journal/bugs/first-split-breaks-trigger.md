# The first split made a trigger fail for good

**Found by** a model moving an application in.

**How it showed.** On one shard, a trigger on `users` kept a table of emails that was distributed by the email. `sluice split 0` succeeded, and 16 of 40 sign-ups then got 0A000. Shards cannot be merged.

**Cause.** [The first check](split-of-one-shard-blocks-ddl.md) compared only the catalog's obstacles. The keys that a trigger stores are checked at run time, and on one shard every key passes. So does every statement that the planner would refuse only across shards.

**What was weighed.**

| Way | Fault |
| --- | --- |
| Refuse on one shard all that is refused on two | It stops programs that work today and may never split. |
| Run such a trigger across shards | That is a new executor for stored code. |
| A second list of refusals, for the split | It would fall behind the planner. |

**Fix.** Package `foresee` has the planner try each view, and a read, the writes and `COPY` of each table that has code, under both catalogs. `Catalog.Hazards` adds what only shards check: stored keys, changed keys, `currval` and DDL that must be repeated. The split is refused with all of them at once. Shard 0 describes each statement as the relation's owner, since reading a constant can run a domain's check.

A key can be right without being provable, so `--force` goes ahead. The proof learned `NEW.*`, which most audit triggers insert.

**What stays.** The split cannot know the statements that clients will send, such as an `UPDATE` of a key that others refer to. Gateways keep recent plans only, so a check of those would pass after a restart and fail for a query that somebody tried once. Such a statement gets 0A000 with a hint. Writes through views are not tried.

**Tests.** `TestTheFirstSplitNamesAllThatItWouldStop` in `test/split` has 14 kinds, each of which must work before a forced split and fail after it. `TestTheFirstSplitTakesCodeThatStaysWithItsKey` has what must pass.
