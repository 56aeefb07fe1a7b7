# Readers that stall while the spill space is short get 53400

**This bug is open**, for more than 8 such readers on a gateway, or its [share of 16](stalled-readers-stop-exports.md). It loses nothing and answers nothing wrongly.

**Found by** a model comparing the manual with the brief, which lets overload touch only new transactions.

**Cause.** A stalled reader's rows are moved to the gateway's disk, to free the shards' backends. With no room there, the gateway lets [8 readers wait](slow-exports-hold-back-everyone.md), and ends the others' transactions after 10 s.

**Not tried.** Letting all wait, as PostgreSQL does, would keep a backend on each shard for up to ten minutes. A few dozen such readers would then stop every other export. They could wait for as long as nobody else wants their backends, which the gateway does not know.

**Test.** `TestReaderThatStallsWhileTheSpillIsFull` in `test/transactions`.
