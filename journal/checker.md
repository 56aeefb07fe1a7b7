# Judging a history

## What to record

Transfers with a sum find torn reads and little else: a lost transfer keeps the sum, and so does a stale snapshot. Registers with a linearizability search do not scale to millions of multi-key transactions. So each write appends its transaction's number to a list in the row, as in Jepsen's Elle. Two changes made that cheap:

- Reads return only the list's length and last entry. The whole lists are read once, at the end. That gives the order of versions even for writes whose reply was lost.
- Every half second the load moves on to fresh rows, and no transaction spans two such generations. Lists stay short, and each generation is a small graph. 660,000 transactions were checked in a few seconds. The price is that a cycle through two generations is not seen, though it could only be made of edges in time and would be a very long one.

The graph has a node for each snapshot and one for each commit, so snapshot isolation is plain acyclicity and write skew needs no special case. Real time adds a chain of instants. On one plain PostgreSQL, 27,000 transactions gave no cycle, which was the first test for false alarms.

## The check that was too strict

The first version put every snapshot into the order in time. Two runs of 116 faults, with 1.3 million transactions, each found one cycle. Both went through a READ COMMITTED read of one row. It lacked a commit that was still under way, and whose timestamp was below that of something already over.

Nobody had seen that commit or been told of it, so no promise was broken. A single-shard read takes no tick, and closing the gap entirely would cost it one. The choices were to fail runs for something unpromised, to stop looking, or to keep the finding apart. Such reads are now held to exactly the promise: they must show whatever was acknowledged or seen before they began. To make up for that, a commit now counts as seen from the reply of any statement that showed it, and not just from a transaction's first. The full order is still checked, as `strict-order`.

The same runs found a plain bug: killing a postmaster could give a reader PostgreSQL's 55000 from the snapshot import, where a restart was due.

A later run showed a hole in the checks. A client had waited 90 s for a reply, and this passed because its gateway was killed in the meantime. Any wait over 40 s now fails. That hang was the tool's own: pgconn can leave a goroutine reading after login, which took the first reply of about one connection in a thousand on a busy machine.

## A read of a commit that was then lost

One run of 150 postmaster kills gave one real-time violation. An autocommit read returned a write; after the failover the write was gone, until its silent retry committed it again. A backend whose postmaster dies stops waiting for its standby and makes its commit visible. The batched reads allowed one commit to slip in while they ran, on the reasoning that whatever is visible has been replicated. They now run again if that commit is still pending. The cause was read from the record, the logs and the code; it is too rare for a clean rerun to prove the fix.

## Planted bugs

A model database with 22 switchable bugs proves each check in a second. It cannot show that the *load* provokes a bug, so six are also planted in the real source, through `go build -overlay`. One run each:

| bug | run | found |
| --- | --- | --- |
| no snapshot import | 2 s | 267 torn sums; a cycle in each generation |
| a lookup says aborted without a fence | 3 s | 79 wrong lookups |
| no silent retries | 3 s | 288 needless restarts |
| participants roll back one commit in 40 | 3 s | 40 lost writes |
| the last tick instead of a new one | 5 s | 10 real-time cycles |
| commits do not wait for a standby | 2 faults | 58 lost writes |

The last one taught the most. Four times isolating the primary from everyone found nothing, because a primary that cannot reach a gateway acknowledges nothing. It shows when the primary is cut off from its standbys alone. Three of my first attempts at these bugs never reached the checker: the start-up test of snapshot files, or the first DDL, failed before the load began.

## Partitions

Relaying every link through the tool would have needed no root, but it turns a refused connection into an accepted and closed one, and hides TCP's own back-off. Each node gets a network namespace instead, with the tool's as the router, and a partition is a `blackhole` rule there. Nodes then have addresses off loopback, so these runs also use the encrypted links of a real deployment.

## A second reading

The first checker's load was all updates of one distributed table, under one fault at a time. Savepoints, reference tables, `COPY` and DDL each have a path of their own through retry and commit, so they were added as further kinds of cell, which kept the order check unchanged. A loaded row is a cell with one version, in a table without a unique key, so that a row loaded twice stays to be found. A migration writes its number into a column's name and into every row, and a reader that sees two numbers has seen half of it.

The first bug planted for that check, a participant that rolls back a migration, proved nothing: the shards' schema versions then differ for good, and no final read succeeds. Removing the shard's schema check gave 21 mixed reads in 15 s, and no other check noticed them.

One older planted bug had silently stopped being a bug, because each commit now sets `synchronous_commit` itself. It only runs with `-long`, so run that after any change to the commit path.

None of this found a wrong answer. Reading the manual as a user did find a fault that load hides: after any DDL, logins and idle gateways needed shard 0 before they could use any other shard. Under load a gateway catches up within milliseconds, so `sluice verify` could not see it.

## What only the long runs found

- **A hang that broke no promise.** In 1,621 faults every check held, but the report's longest wait was twice a large COPY of 40 s that ended only when its gateway was killed. We blamed the failovers beside it. Making every COPY large reproduced it within a minute, and the stacks showed DDL as the cause: one shard found the schema stale, and the gateway waited for the others, which waited for input.
- **A wrong answer in 966,000 generated statements.** `UPDATE t SET key = NULL` moved rows whose key was distinct from the new one and updated those where it was equal. Rows with a NULL key were neither.
- **Locks that outlasted their transaction.** `FOR UPDATE SKIP LOCKED` once skipped every row of a reference table, on a saturated machine. [Commit](commit.md#locks-end-before-the-reply) has the race that can cause this, and its fix.

## Loads that had to be aimed

Planted bugs showed which paths the load did not reach. A lock that outlasts ROLLBACK is met soonest by a transaction that already has its backends. Guessed turns were never reached, in 93 s of a build that leaked them, until clients ran a transfer again after 40001; then 3 s were enough. Two bugs were planted and not found, and were taken out again: the torn record at a segment's end, because other clients' commits keep flushing the log, and a shard's refusal after a result.

## The runs of 22925f0

Seeds 600 to 604 and 606 ran 23 minutes each, with 1,823 faults and 6,571,646 transactions. Seed 605 ended after 119 faults.

- **605 failed `recovery`.** A primary [could not restart](failover.md#a-primary-that-could-not-restart). Fixed in 667a098.
- **603 and 604 failed `snapshot`.** A READ COMMITTED read on a transaction's own backend lacked a commit that had its timestamp, after the session had seen a later one. We first took this for the anomaly that `strict-order` excuses. The check was left as it is, and since 9b43f7b [such reads wait](snapshots.md).

With both fixes, those three seeds passed 136 faults and 609,388 transactions; no machines could be had for more. At the old rate, a run of that size would pass five times in six without the second fix, and a seed does not repeat the timing. The fix's own test failed three times of three without it, and passed three of three with it.
