# A late commit expired strangers' snapshots

**Found by** a model testing the release 0.6.0 at its limits.

**How it showed.** A shard committed over 1,300 times a second, and one commit was held back for a second. Readers that had begun meanwhile got "snapshot has expired".

**Cause.** The first mark that shows the late commit also shows all that overtook it, so the snapshot had to list those as running. PostgreSQL imports a list only as long as it has process slots.

**Fix.** The snapshot now ends earlier. Whatever it shows had drawn all its xids when the shard's clock passed its timestamp, and whatever it lists was then unfinished. No more transactions than there are slots had xids at that moment. So the xid after that many is younger than anything shown, and serves as `xmax`. The list always fits, and nothing new is recorded.

| Not built | Why not |
| --- | --- |
| Let the gate lapse after so many commits | That restarts the gate's owner instead, and does nothing for a commit that is late because it was in doubt. |
| End the snapshot after the highest xid that it shows | That transaction's subtransactions have higher ones, which the node does not know. |
| List the xids as subtransactions, which have 65 times the room | That list counts only if it is complete, or in a standby's snapshot. |

**Cost.** A sort of the list, where there was an error.

**Test.** `TestAViewFitsHoweverLateACommitLands` in `internal/shard/snapshot`, with subtransactions.
