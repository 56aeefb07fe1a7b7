# A clock's jump ended the feed's streams

**Found by** a model that stepped the nodes' clocks.

**How it showed.** After a jump ahead, consumers were dropped as silent.

**Cause.** The time of the last message was kept in Unix nanoseconds, which drops Go's monotonic reading.

**Fix.** It is a reading of `alarm.Now`. Slots' leases go by the oracle's ticks, and only the times shown in messages are left to the wall clock.

**Test.** `TestSilenceIsCountedOnTheClockOfLeases`.
