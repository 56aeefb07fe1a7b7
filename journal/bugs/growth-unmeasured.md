# A cut is missed if the node died before it had measured the file's growth

The journal admitted it, and a model fixing elections showed it.

**How it shows.** A standby's node is paused while a table is filled and its PostgreSQL makes a restartpoint. The node is killed, and the table's file is cut. The member comes back as sound, and when it leads the table lacks rows. Without the pause, the node must die within the milliseconds between a checkpoint's end and the saving of the sizes.

**Cause.** Replay mends only what came after the last checkpoint, and the saved sizes are from the one before. Nothing knows how far the file grew in between, and that WAL has been removed.

**Fix.** The member reads its own WAL, and a slot keeps that until what it says has been saved ([written-pages](../written-pages.md)). Before replay, and at each checkup, a file must reach to the last page that was logged before the checkpoint.

**Cost.** See there. A node that stays stalled until the WAL fills half the disk's free space loses the slot, and then knows only what its scrub has seen.

| Considered before | The trouble |
| --- | --- |
| Take a new copy whenever the saved sizes are older than the checkpoint | That is also so after many clean stops, and can be so on all three members at once. The one that wins the election would still be unchecked. |
| Save the sizes when a checkpoint begins, too | It narrows the window, and does nothing for a node that is paused. |
| Ask the primary for the last page of each file that is older than this member's checkpoint | It looks sound, and would also find pages that are [zeroed before the scrub has seen them](damaged-file.md). It needs a primary, so it does not help an election after all three have restarted. |

**Test.** `TestFileThatIsCutBeforeItsGrowthWasMeasured` in `test/failover`, and `TestLossesThatNoReadingPreceded` in `internal/shard/postgres`.
