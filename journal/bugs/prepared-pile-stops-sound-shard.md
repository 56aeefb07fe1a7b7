# One frozen home stopped a sound shard's writers

**Found by** a model testing the limits.

**How it showed.** With 2,000 sessions of transfers, the sound shard gave every new writer 53300 until the home was back.

**Cause.** It refused all writers past 768 pending commits, whatever their homes.

**Fix.** [Each home has a share](../prepared-shares.md).

**Cost.** One home can have only 384 whole transactions prepared on a shard.

**Test.** `TestHomesThatHangLeaveRoomForTheOthers` in `internal/shard/core`.
