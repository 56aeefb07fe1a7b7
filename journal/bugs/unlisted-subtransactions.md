# The check of the commit log left out long commits and some subtransactions

**Found by** the model that wrote [that check](last-moment-of-wal.md), which admitted both gaps.

**How it showed.** A transaction with 140,000 subtransactions was open at a checkpoint, and then committed. The primary died when their pages of the commit log were written and the parent's was not, and its disk lost the WAL from that commit on. The member passed for sound, with part of a transaction that no other member had. And one commit record of over 64 MiB since the checkpoint turned the whole check off.

**Cause.** PostgreSQL's list of running transactions has no subtransactions while any transaction has over 64. And the node decoded only so much of a record.

**Fix.** Each member already [reads all its WAL](../written-pages.md). It now also keeps the transactions that have written there and not ended, and saves that set as it was at the last checkpoint (`bounds/unfinished.go`). If the last list has overflowed and names a transaction that never commits, the check takes in that set and all that have written since. A record that ends a transaction is decoded whole, as replay does.

Nothing is condemned on suspicion: the commit log must call a transaction committed whose writes the member has read, and whose commit it has not.

| Considered | Why not |
| --- | --- |
| Call a member damaged that cannot be checked | A large job that crashes two primaries in turn would stop the shard until an operator comes. |
| Have it take a new copy when it follows | The harm is done when it is elected. |
| Read the WAL back to the parent's start | That may be gone. |
| PostgreSQL's records that assign subtransactions to their parent | They come only after each 64. |
| `pg_subtrans` | It is not synced, and recovery clears it. |
| Save only the present set | It may be saved after the commit that is then lost. |

**Cost.** A bit for each open subtransaction, and an entry in a map for each record. While it reads a transaction's last record a node holds all of it, at most 1 GiB.

**Earlier releases.** At first a subtransaction was not known if it had written before its member began to read the WAL. Only a prepared transaction outlasts that member's next promotion, and its state names its subtransactions. So the set now also takes those, from state files and `PREPARE` records. They are still lost if a running primary's WAL gets a gap, which is a first fault of the same disk.

**Tests.** `TestCommitLogThatIsAheadOnlyForUnlistedSubtransactions` in `internal/shard/postgres`, and `TestScannerDecodesTheEndOfATransactionHoweverLong` in `internal/wal`, on a made-up record of 65 MiB. `TestNothingThatPostgresWritesContradictsTheWAL` now also checks that no commit is overlooked.
