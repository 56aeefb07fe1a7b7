# One flipped bit on a meta node replaced both sound copies

Found by a model testing the core under disk faults.

**How it showed.** All nodes were stopped, and one bit of the oracle's record flipped in one meta node's database. That node founded etcd. The other two got its database and deleted their own, and the cluster never served again. Another bit took the oracle's ceiling back by 40 s. After a zeroed sector, the founder panicked at every start while the others waited for it.

**Cause.** etcd's log has checksums, and the data pages of its database have none. The check at a start only walked the buckets. A leader sends its database to each newcomer once the log is 500 entries old, so a running node could spread damage too.

**Fix.** Each member knows what its database should hold, from sources that are not that file.

- While it runs, it hears of each write from etcd's memory, and keeps a checksum of each record. It holds every read to that, and the whole database every 5 s and before it admits a newcomer. A member that fails leaves, and joins anew.
- After each such check it writes those checksums to a *seal*. At a start it replays its log's swaps over the seal, and the database must be exactly the result. Otherwise it counts as the one lost disk.
- A leader's check comes before its copy, and a member that has fallen far behind got a copy with no check. A test flipped a bit in between, and the newcomer served it. So the receiver now sums up the bytes that came, before etcd sees them. The sender holds that to its memory, and checks its own file again. A copy that fails is refused.
- It reads the file with a reader of its own. bbolt's check panics in a goroutine where nobody can recover, and its cursors follow a page that points to itself for ever.

| Considered | Why not |
| --- | --- |
| A checksum in each record | It shows neither a record that is gone, nor one that has gone back to an older version. |
| A record with the digest of all others | Every write would contend for it, in a zone's failover too. |
| The newcomer checks its copy against the leader's seal | Records that were written after the seal pass unchecked, and so does the copy for a member that is no newcomer. |
| Comparing the three at founding | A third that has long been down breaks no tie, and it does nothing for a running leader. |

etcd tells a watcher of a write just before reads show it. Held to that news at once, a sound read would have looked outdated. This came from reading etcd's source.

**What is left.** A database of an earlier release has no seal, so at the first start only its structure is checked. etcd's own records, such as its members, are checked at a start and not while it runs. Nor are the values that a later write has replaced.

**Cost.** Each meta node reads some hundred kilobytes and writes one small file every 5 s.

**Tests.** `TestDamagedDatabaseFoundsNothing` and `TestRunningNodeFindsItsDatabaseDamaged` in `test/meta`, where `TestRandomFaults` now also fails on a false alarm. `TestDamageAfterTheLeadersCheckDoesNotSpread`, `TestDamageToADatabaseIsFoundOrHarmless` and `TestWritesSinceTheSealAreJudgedByTheLog` in `internal/meta/etcd`. The fault `damage-meta` of `sluice verify` flips such a bit.
