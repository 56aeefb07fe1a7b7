# An interrupted switch set sequences back, or left them stopped

**Found by** a model testing the operator's tools.

**How it showed.** Ctrl-C ended a switch beside a command that followed. Both thawed the sequences, and the second set them back on the live server. If it came during the commit of the freeze, nothing ever thawed them.

**Cause.** The fence was lifted on a new connection, without the turn, and without waiting for the old connection's commit.

**Fix.** A command that still has its connections lifts the fence on them. Any other begins anew: it waits for its turn, reads the phase, and then lifts the fence of the side that leads. So does one that cannot tell whether its last commit was made, which used to leave both sides closed. Sequences are thawed whenever their record is not empty.

**Cost.** If an interrupt has ended the old server's connection and the cluster is away too, the fence stays until the next command.

**Test.** `TestAnInterruptedSwitchWaitsForItsFreeze` and `TestAnInterruptAtTheLastCommitLeavesOneSideTakingWrites` in `test/movein` hold a message back in a relay.
