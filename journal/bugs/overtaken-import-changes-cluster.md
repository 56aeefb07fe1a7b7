# An overtaken import changed the live cluster

**Found by** a model testing the operator's tools.

**How it showed.** A gateway was paused with the copy's `TRUNCATE`. Another command switched, and the woken gateway emptied every table. Likewise a late switch was recorded without a fence, and a paused command turned the live cluster's keys off.

**Cause.** A command's turn is a lock on the old server, which the cluster never sees.

**Fix.** Each command writes a random name into `sluice_import.turn` before it reads the phase. Each of its transactions that changes the cluster first locks that row, and fails unless the name is still its own. The write waits for those under way. A batch of changes is already guarded by its position. Slots are dropped by SQL within the turn, since a late replication command would have taken the way back's.

**Cost.** One more statement in each such transaction.

**Test.** `TestAnOvertakenCommandChangesNothing` and `TestLateMessagesOfDeadCommandsChangeNothing` in `test/movein`.
