# Snapshots: a real one, with later commits hidden

*Snapshots are still built this way. Which commits a statement waits for is now decided in [the shard's core](shard-core.md), which also closed the gap in the last paragraph.*

## The problem

A transaction must be able to reach a second shard late and read it as of its own start, without readers holding up commits. With each shard's own snapshot, four in five sums over concurrent transfers were wrong in our first throwaway program. `sluice verify` shows the same on the product: with the import taken out, 267 sums were torn within 2 s.

## Two ways to build one

Both keep **marks**, real snapshots taken after commits, and import a file made from one.

**Marks first** was the plan. A single-shard commit gets its timestamp afterwards, from a mark on the node's own connection. To read at *s*, take the last mark up to *s* and *remove* the multi-shard transactions that belong before it. Writing out the details showed its costs:

- Removing an xid from the running list is the dangerous direction. Done wrongly once, a reader sets "aborted" hint bits on live rows.
- A prepared transaction must use up an xid, so that the mark's xmax lies above its subtransactions.
- Every commit and every prepare waits for a round trip to a second backend.
- No read may leave the node until every commit that it might have seen has its mark.

**Timestamps first** is what was built. Every commit gets its timestamp before it is visible. To read at *s*, take the earliest mark that shows all commits up to *s*, and *add* the later ones to its running list. Adding is always safe, so `snapshot.View` has no way to remove. No xid is used up, prepares need no mark, and the mark rides in the same write as the `COMMIT`.

It has costs of its own:

- The node must know a transaction's xid. That is one more small statement with the first write.
- An autocommit write takes two trips to its backend, since the timestamp must follow the last lock.
- A snapshot waits for single-shard commits in flight on its keys.
- The running list is capped at PostgreSQL's process slots, about 1,200 here. A snapshot that needs a commit which was stuck for longer than that many others [ends earlier](bugs/held-commit-expires-others-snapshots.md).

We did not build marks-first in the product. Its main cost alone, the mark on a second connection, is measured below.

## Waiting for undecided commits

A commit in flight may belong in the snapshot. There are three policies:

1. Wait for all of them. A dead home then freezes every shard that it touched.
2. Wait only for those on the statement's keys. If a later statement of the transaction touches a skipped commit's keys, the snapshot is already fixed, and the transaction must restart where PostgreSQL would not.
3. Wait for those on its keys and, only if more statements may follow on the same backend, for any other that is under 25 ms old.

| Server CPU for each statement, µs | 2-shard transfers | main job |
| --- | --- | --- |
| 3, as built (six runs) | 828 to 1,005 | 375 to 446 |
| 1, `wait-for-all-commits` | 897, 919, 1,003 | 388, 392, 451 |
| 2, `wait-for-own-keys-only` | 756, 888, 1,008 | 376, 387, 432 |
| `marks-on-own-connection` | 972, 1,040, 1,123 | 444, 445, 488 |

The names are patches in [variants](variants/README.md), which has the method. We expected the policy to matter for speed, since 30% of snapshots met an undecided commit in the first program. It does not show above the noise. So the choice rests on behaviour: the third neither freezes nor restarts needlessly. A mark on a second connection costs about a tenth more.

A statement that waits for 30 ms has its shard **push** the home: "you will commit after my clock, or tell me that you have". So a paused gateway or a slow sibling delays readers by tens of milliseconds, not until it recovers.

## READ COMMITTED across shards

A write cannot import, so all its shards must take native snapshots that agree. Our first two ideas deadlocked on paper. Holding back prepares waits for a transaction that is prepared on one shard and held on another. Holding back commits waits for a decision that the hold itself delays. The push breaks the second cycle, so commits are held (`commit.Gate`). The hold ends at the statement's first output, or when `pg_stat_activity` shows that its backend has an xmin after `Bind`.

## Wrong guesses

- **A tick at the start would do for a writer.** A writer that began before a snapshot and committed after it, through another gateway, could land below it. No promise forbids that, but PostgreSQL never does it. A commit now takes its tick when `COMMIT` arrives, while the participants prepare.
- **A native read is safe once conflicting commits are done.** PostgreSQL can show two later commits in the opposite order to their timestamps. The simulation finds this within a few dozen seeds when the check is removed. See [lanes](lanes.md).
- **Visible means replicated.** A backend whose postmaster dies stops waiting for its standby and shows its commit. We ended the term on that, but other backends answered in the milliseconds before. `sluice verify` caught one read of a commit that the failover then dropped, in about 230 such kills. A million simulated schedules had not, because the model of PostgreSQL shared our assumption. Now anything read natively waits for the commits that it may have seen (`Ledger.Unsure`), and the model has the fault. The first regression test passed without the fix; it signalled the wrong process.
- **A statement on its own backend need wait only for prepared transactions.** A home's commit has been seen by nobody until it lands, so missing it seemed harmless. But it has its timestamp already, and the session may have seen a later commit on another shard. A third transaction's snapshot then shows the two in the opposite order. `sluice verify` met that twice in 6.6 million transactions. Such reads now wait for those commits before they run, where they used to wait for them afterwards. One gap is left, by reasoning: two commits that both get their timestamps after the request has arrived can still become visible in the opposite order. Lanes detect that and run the read again, which a statement on a transaction's own backend cannot.
