# A cascade overtook a check by way of other tables

Found by a model testing the fixes to keys.

**How it showed.** Orders cascaded from their buyer within a shard, and from their seller across shards. Tickets cascaded from orders, and referred to a listing of the same user. Deleting that user removed the tickets, where PostgreSQL comes to the listing first and gives 23503.

**Cause.** The gateway [counts the children](restrict-yields-to-other-parents-cascade.md) that a cascade has deleted too early. It excused them whenever an earlier action across shards could have reached them, here the seller's. The orders were gone, so nothing told whether it would have.

A key within shards had the same fault. If an action across shards deletes its parent, the shard checks it only then, after all the cascades of the statement itself.

**Fix.** Shards also note the deleted rows of the tables between (`catalog.Link`), and the gateway follows them from the child up to an action that has run. A key within shards that such an action can reach late gets the notes of a key across shards (`Crossing.Inner`), and the shards still check it. Those triggers belong to a key across shards, so they come and go with it.

The gateway also lets an action on the referring table go first, to spare such a key [a false error](actions-across-shards.md). It no longer does if PostgreSQL would check the key before that action.

**Several ways.** A row's place in the queue came from the schema's shortest chain of cascades. That is too early for a reply deep in a tree, so its action or cascade overtook a check. Where a table can be reached in several ways and a check depends on it, the same notes now give each row its own path (`globalkey/paths.go`).

**Rejected.** Leaving the inner cascades to the gateway would need none of these notes. But it made a bulk deletion 40 times slower and inserts 8 times, and brings the refusals of keys across shards to schemas that work. It would not mend the key within shards either. Counting every such child refuses deletions that PostgreSQL accepts.

**Cost.** A note for each deleted row of those tables, only in such schemas. On a busy machine, a cascade to 50,000 orders and as many tickets took 4.7 to 6.3 s, and 2.5 to 3.3 s before. Inserts pay nothing.

**A search.** 52 drawn schemas of five tables had 728 deletions compared with PostgreSQL's. None succeeded where that fails. 50 got the false 23503 of [a key that is checked early](actions-across-shards.md), as they did before, and 56 that fail on both named another key.

**Tests.** `TestKeysWithinShardsThatRunTooEarly`, and `crossing_links.sql` in `test/sql`.

## What was left

A `DEFERRABLE` key within shards gets no notes, since nothing tells as its parent goes whether it is deferred. Nor do `SET NULL` and `ON UPDATE`. Those writes are [now refused](checks-that-come-too-late.md).
