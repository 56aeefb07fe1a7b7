# A file that was cut just as a checkpoint ended passed for truncated

Found by a model running the long tests, when the test of [another fix](third-loss-is-not-mended.md) failed once on a busy machine.

**How it showed.** A standby's table was cut right after a restartpoint. The member never noticed, stayed healthy, and could have led without those rows.

**Cause.** A file that has shrunk is excused if the WAL since the last measurement's redo point is gone, since a truncation could have been in it. The checkpoint had just removed that WAL. Our first guess was a race in the test.

**Fix.** None of its own. The [tracker](damaged-file.md), which came at the same time, keeps that WAL by a slot until the next checkpoint, also while the node is stalled.

**Once more.** That test later failed in one run of six. A new copy made the slot only at its tracker's next pulse, and had caught up, been stalled and passed two restartpoints before that. A standby now makes the slot before it first streams, if it takes logins.

**The rest.** The measurements still excuse a cut once that WAL is gone. But each file now has [a least length](../page-bounds.md) that needs no old WAL, in a shard of one too (`TestCutIsFoundAfterItsWALIsGone`).

**Test.** `TestFileThatIsCutAsACheckpointRemovesTheWAL` in `test/failover` forces the order. Before the tracker it waited in vain for a new copy. `TestStandbyKeepsItsWALBeforeItStreams` in `internal/shard/postgres` is for the slot.
