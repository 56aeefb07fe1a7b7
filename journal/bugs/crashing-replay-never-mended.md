# After a switch, replay crashed at every try

Found by a model testing the core on PostgreSQL 17 and 18, first in a random run. No disk was at fault.

**How it showed.** A busy shard was switched, a BRIN index got new ranges and was rebuilt, and the members were restarted. The recovery of two died of SIGSEGV again and again. Neither took a new copy, and the shard stayed down.

**Cause.** PostgreSQL logs a page's image at its first change after a checkpoint. A promoted standby goes by its own last restartpoint until it has begun a checkpoint, and that waits for a restartpoint that is under way, which may take minutes. Other members may replay from a later checkpoint of the old primary's, and then lack images. Here replay met a page of a dropped file. A page torn by a loss of power would have been unprotected too. And the node took a recovery that died of a signal for one that had been killed.

**Fix.** A new primary starts no work until its log says that a checkpoint has begun, and hurries any restartpoint. So that one is seldom under way, a standby spreads its restartpoints over a fifth of the time, not nine tenths. A recovery that dies of SIGSEGV is damage.

Waiting only if the old primary has made a later checkpoint would be cheaper, but a standby could tell that only by searching its WAL.

**Cost.** A failover that meets a restartpoint waits for the rest of it, at full speed. Standbys write in shorter, heavier bursts. Neither was measured.

**Tests.** `TestNewPrimaryLogsImagesSinceTheOldOnesCheckpoint` and `TestReplayThatCrashesIsDamage` in `internal/shard/postgres`.
