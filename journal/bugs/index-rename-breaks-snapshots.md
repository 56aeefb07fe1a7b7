# DDL that waits for no writer changed what a claim meant

**Found by** a model reading the ledger. Its second script is `row-names-go-wrong`.

**How it showed.** A transfer is open while a unique index of its table is renamed, or a new one is built concurrently. A transaction at the default level then saw half of the transfer, and another lost its update. So it went after `ALTER TYPE ... RENAME VALUE` for an enum in a key, and when the parent of the written table gained or lost a parent.

**Cause.** A write's claim is made in the terms of one catalog, and was compared with claims from a later one. A row went by its key's position among the table's keys, which are sorted by name. An enum's value goes by its label, and an heir went by the top of its tree. Most DDL is harmless here, since it waits for the table's writers and then counts as a write to all of it.

**Fix.** Claims use only terms that such DDL cannot change. A unique key goes by its columns. Rows whose key has an enum still get turns, but are never taken to be different rows. An heir goes by itself as well as by the top of its tree.

**Weighed and dropped.** The schema's version in each row's name closes the kind for rows at once. But every DDL statement would then make all rows of a plain table look alike to open transactions.

**Cost.** Rows with an enum in their key are told apart only by shard key. A row's hash has 40 bits in place of 56, and a collision only makes two rows look like one.

**Test.** `TestSnapshotHoldsBesideAWriteThatIsOlderThanTheSchema` in `test/transactions`.
