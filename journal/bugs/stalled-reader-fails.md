# A reader that stalls while the spill space is short gets 53400

**This bug is open.** It loses nothing and answers nothing wrongly.

**Found by** a model comparing the manual with the brief, which lets overload touch only new transactions.

**Cause.** A stalled reader's rows are moved to the gateway's disk, to free the shards' backends. With no room there, the gateway ends the transaction after 10 s.

**Not tried.** Letting it wait, as PostgreSQL does, would keep a backend on each shard for up to ten minutes. A few dozen such readers would then stop every other export. It could wait for as long as nobody else wants that backend, which the gateway does not know. Letting just a few wait does not help either: their rows are what fills the spill, and while it is short the gateway admits no new transaction. One stalled client would then stop all others for ten minutes, in place of 10 s.

**Test.** `TestReaderThatStallsWhileTheSpillIsFull` in `test/transactions`.
