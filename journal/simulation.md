# What does a simulation of the real machines find?

## The problem

The first simulation had a gateway and a shard of its own, and shared only the ledger and the coordinator with the product. Visibility was decided in files that it never ran, and that is where the wrong answers were. Once the core had become two state machines without I/O, a simulation could run all that decides.

## The design

`test/simulation` runs `core.Core` and `attempt.Attempt`, and sends their messages through the real codec. It models PostgreSQL, the oracle, the network and clients. The two drivers are stood in for by code that only carries effects out.

- **PostgreSQL** has versions of rows, row, table and advisory locks, savepoints, native and imported snapshots, prepared transactions and a WAL. A failover replays any prefix of the WAL that holds what the standby had, and uses the lost xids again. The WAL goes to the standby only as far as the core has asked, so a forgotten `Want` stops everything. There is no deadlock detector, so probes must find every cycle.
- **Clients and backends are coroutines** (`iter.Pull`) under one queue of events. They read from top to bottom, and a fault can fall between any two steps. A schedule takes about 5 ms of CPU on a busy machine.
- **Leases are imperfect.** Clocks stop, and primaries run the [real confirming rounds](proof-of-a-term.md#evidence). Directed schedules give the orders that random ones seldom reach.
- **A seed first picks a shape:** 2 to 5 of the workloads, and the speeds of network, disk, backends and clients. One schedule in five is calm, with no faults and no long delays.
- **The checker of histories never sees a timestamp.** It builds a graph of what must precede what, among commits, snapshots and moments of real time, and looks for a cycle. A snapshot that has moved needs no rule of its own: it is one point, anywhere between the transaction's start and its last result. Replaying commits in timestamp order would have been shorter, but would take the machines' word for the very thing in doubt.

## What it found

No schedule lost or split a commit, or got a wrong lookup. The faults were all in what a statement sees, or waits for.

| Fault | How it showed | Remedy |
| --- | --- | --- |
| **A child inserted just after its parent's commit failed with 23503.** A participant shows a commit after the client has heard of it. An insert is Blind and so waited for nothing, and PostgreSQL's check does not wait for a row that is being inserted. | Seen by reading `Await` while asking what the model lacked. A real cluster failed on the 9th try. With foreign keys modelled, 3 of 3,000 schedules did. | Statements wait for pending commits on the tables that they refer to, on their keys. On an import that may lack the parent, 23503 becomes 40001. |
| **A lone client got 40001, after 10 s of retries,** for an advisory lock, an `UPDATE` of a missing row and `COMMIT` in one trip. The lock postpones the snapshot on every attempt, and a commit that travels with a miss is refused. | 1 of 20,000 schedules, as a stall. That suggested the check that a lone client never restarts, which finds it within a few hundred seeds. | The commit travels with such a statement only if a retry would do otherwise. |
| **`UPDATE 0` was shown beside rows of a later snapshot.** A shard did not report a miss if a later statement of the same Request failed, so the gateway moved the snapshot past it. | 8 of 30,000 | The miss is reported with the error. |
| **Others' commits stood still for a second,** in three cycles through a hold: its own statement waited for a row of the commit held back, or for its change of the schema, or as a plain read for its prepared table lock. | 4 in two runs of 20,000 | The hold opens in the first two, and the blocker is known in the third. |
| **A statement waited a second for a commit that its own hold kept back.** It might take any lock, so it waited for an acknowledged commit, which was later than its snapshot. | 1 of 20,000, once functions read more | The hold opens. |
| **A deadlock was never broken.** Its victim's Cancel arrived just after the Request had ended as Behind. The call was sent again, still marked as cancelled. | 1 of 100,000 | The mark is cleared. |
| **An error ran ahead of a lock** on another shard. | 1 of 50,000 | [A restart](bugs/error-runs-ahead-of-lock.md). |
| **A write ran ahead of a lock**, and had lost its row when it was shown. | 1 of 30,000 | [A confirmation](bugs/write-runs-ahead-of-lock.md) |
| **A deadlock was never broken,** again, once a read could be resent after a table's lock. | 3 of 50,000 | Every send clears the mark. |
| A first Job that lost its transaction without an error was acknowledged, and half a transfer committed. | 22 of 20,000, but by a mistake in the model: the real driver always has an error. | The core now checks that too. |

The first remedy for foreign keys ignored updates of one row by its key, to spare hot parents. But such an update can assign another unique key, so it waits for those too.

## Wrong guesses

Most early failures were the simulation's own:

- It took a plain read for a holder of its table's lock. A read on a stream of its own lets go at once.
- It began a snapshot at the first result shown, although a statement that failed inside a savepoint had taken it earlier.
- It let a later step of a statement name its row, which the planner never does. If it did, that step could see a row inserted after the statement's snapshot.
- It made an insert wait for a row that was only locked. PostgreSQL fails it at once.
- It let a gateway reload its catalog at once while it still talked to a deposed primary, which gave a busy loop of stale schemas in 1 of 100,000 schedules.
- It ordered a table lock's holders by their grants on different shards. If the first one's backend dies, the second gets that shard while the first still waits for another, and so seemed the earlier. The first came first on every shard, and got 40001. That broke the lock rule in 1 of 40,000 schedules. The first remedy compared grants only shard by shard. Now they are compared across shards again, except for a transaction that had the lock on the other's shard earlier, and so has lost it. Code is left out, since it locks only its own shard: counting it failed 210 of 30,000 sound schedules.
- It knew the cycle through a hold, below, only if the waiter was never parked, and its blocker had not been sent its commit. Each showed once in some 50,000. That excuse once covered every later stall of its schedule. It now needs a decided commit that has not landed, and covers one stall. It was given twice in 30,000 schedules.
- It limited each transaction's time, and so blamed honest chains of deadlocks. It now looks for a time in which no attempt ends at all.

Deferred triggers looked like a hole in the lock rule, since they take their locks after the last check. They are refused, so there is none. Whoever allows them must check again after Settle.

## What it excuses

These are known, and the checker lets each pass in one marked place or by a choice of workloads. It once excused three wrong answers as well, which [are now fixed](excuses.md).

- A [deposed primary may grant a lock](proof-of-a-term.md#may-a-deposed-primary-grant-a-lock) to a transaction that then fails.
- A statement of several steps holds commits back. If it waits for a lock whose holder waits for such a commit, only the hold's limit of a second ends that.
- A transaction that locks a table while it has a cursor open on it deadlocks with itself.

Plain reads and statements that found no row are holders, by [the rule for table locks](table-locks.md#what-the-simulation-checks), which also says where that rule ends.

With 4 backends a shard, some cycles through the wait for a backend took their full 5 s. Calm schedules have 64, so nothing checks that.

It does not model elections (`internal/shard/election` has its own simulation), the retention of outcomes, `COPY`, credit, sequences, rows that move between shards, `SKIP LOCKED`, sessions' advisory locks, deferred constraints, or the lock that a foreign key takes. A notification is here an insert that has no result, and the attempt says whether a replay may begin after it. Faults in the drivers are left to `sluice verify`.

## Evidence

On c5ef54c, 100,000 schedules passed: 1.35 million commits, 197,000 silent retries, 41,000 snapshots moved by a shard, 97,000 faults, 22,000 commits settled after a lost answer and 91,000 lookups. `-long` also runs the schedules with a ledger that remembers only two commits, since none fills the real one.

`planted_test.go` has 39 bugs, and at least one for each check. Each is an edit of one line, built through an overlay. The last is caught at seed 12,916. Three had slipped past 50,000 when workloads were added, until decisions were sometimes delayed and some sales made to fail after their lock. Lost locks needed a fault aimed at them, a failover or a killed backend while a client thinks, after 50,000 schedules of random ones had missed them.

New workloads dilute the old. Two bugs that random schedules had found slipped past 50,000 again, and for a while directed ones stood in for them. But a directed schedule finds only the bug that it was written for. So each got a workload, `fostering` and `raid`, and they are caught at seeds 4,198 and 4,159. The test now demands a random schedule for every bug that `needDirection` does not name.

That was still luck. After the next change of the protocol, a function's later queries could see commits out of order for 50,000 schedules unnoticed, and another bug took 35,000. So a quarter of the schedules now take one of a few `specialties`: a shape with one kind of work, and the settings that it needs.

| Planted bug | First seed before | Breaks, of 1,000 of its specialty | First seed now |
| --- | --- | --- | --- |
| A function's later queries see commits out of order | none | 19 | 1,325 |
| A hold outlasts its statement's wait for a lock | 34,964 | 393 | 57 |
| A home tells of a commit before it is durable | 10,514 | 354 | 3 |
| A branch is confirmed without a word from its backend | 9,142 | 15 | 1,202 |
| A foreign key misses a parent that an import lacks | 8,336 | 6 | 607 |
| An error leaves before what it saw is durable | 6,445 | 21 | 222 |

The latest of all 77 is caught at seed 8,324. A run has 4,000 schedules, not 3,000, so that the general mix keeps its share. A lazier collector halves their cost.

Three guesses were wrong. A function with 40 quick queries found nothing, since its gate stays closed until the shard has asked about its snapshot, and it cannot ask a shared backend. The function now follows a write, and pauses. A stalled standby hid the home's early answer, since it stalls the answer's round too. And a disk of 20 ms failed the sound code, since its long tail made a flush take 20 s after the faults had ended. A bounded lag gave only 2 breaks in 1,000, so a check now judges each Resolution as it leaves.
