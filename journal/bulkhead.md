# One bad shard costs only its own transactions

## The problem

An interactive transaction writes on shard A, and then on S. While S is down, frozen or slow it keeps a backend on A, and a place in A's window. A shard starts transactions on 96 backends, so 200 such transactions a second [stop A](bugs/down-shard-stops-healthy-ones.md) in half a second. Nothing tells the gateway at the first statement that the second will go to S.

## Who must let go

| Option | Verdict |
| --- | --- |
| Each gateway lets its share of a quarter of the backends wait for S | The first proposal. With 12 gateways that is under three each. At full size a failover has about 100 such waiters, but only two on any one shard, so it would restart most of them for nothing. |
| Whoever has waited long on another shard, once A is short | It restarts those that wait for a lock or run a slow statement, with no fault. |
| A takes a backend back when somebody needs it | A cannot tell a transaction that waits for S from one that waits for its client. |
| **One that waits for a straggler, and whose own backend was taken while A was short** | Chosen. Answers already say whether over half of a shard's backends are in use. So waiters keep at most half, for any number of gateways, and no message changes. |

Only the last was built. A few waiters get a pass, or a shard that is merely far away could never be used with one that is always busy.

## The rerun

A client that gets 40001 is back at once, and takes A's backend again. The proposal had a rerun wait for S first. But a rerun can only be guessed from its first statement, and a wrong guess makes a bystander wait for S.

So **the 40001 itself waits**. The attempt rolls back at once, and its client hears of it when S has recovered. The client would have waited that long anyway, and one with three tries survives the outage.

## What a straggler is

It is judged ten times a second, against the median shard. An even overload or a slow gateway then makes none.

- **Silence** counts only if a probe goes unanswered too, since a sound shard is silent while its requests wait for locks. The probe is a `SELECT`. A ping would miss a frozen PostgreSQL.
- **The wait for a backend is left out.** With it A, whose backends were gone, looked slower than S.
- **A statement's time** counts only for keyed statements on a saturated shard. Otherwise reports would make one.

## The window

The verdict takes 0.3 s, and A's window filled in half of that. So an attempt stops counting there as soon as it goes to a shard that has owed an answer for 20 ms. That is often wrong, and harmless: such an attempt is not using A.

## Sequences

A statement that draws a serial value waits for shard 0 inside its own shard's backend, which the gateway did not see. With shard 0 frozen, 130 such transactions left bystanders nothing for 3 s. A statement that is known to draw now counts as waiting for shard 0. That misses a branch's first statement, of which no answer has said that its backend is scarce, and draws in stored code.

[Those](bugs/serials-keep-backends-without-shard-zero.md) are left to the shard's desk, which sees every draw and knows whether backends are short. After 0.3 s four draws get a pass, and the rest fail while over half of the backends are in use. A new draw behind the four fails at once. The gateway knows the failure by its reason, and waits for shard 0 as above. A plain conflict would not do, since its retries keep their places in the window. When the four give up after 3 s, new arrivals can again hold backends for 0.3 s.

## Figures

Three shards and one gateway had four cores of a crowded machine. Interactive transfers arrived at 150 a second between shards 0 and 2, and at 200 a second from 0 to 1, for 15 s of a fault on shard 1. "A tenth" stops its primary for 90 ms in each 100. Each figure is one run, and is of the transfers that never touch it.

| Fault | Build | Served | p99 before, ms | p99 during |
| --- | --- | --- | --- | --- |
| Frozen, no standby | 961b8715 | 18% | 21 | never |
| | Waiters make way | 100% | 10 | 53 |
| A tenth | 961b8715 | 83% | 37 | never |
| | Waiters make way | 100% | 11 | 183 |
| | And leave the window early | 100% | 11 | 28 |

The same ran on six cores of a quiet machine, with three members to a shard. The builds took turns, three runs each.

| Fault | Served on 961b8715, % | Served now, % | p99 now, ms | p99 just before, ms |
| --- | --- | --- | --- | --- |
| A tenth | 73; 68; 75 | 100 each | 27; 25; 25 | 15; 16; 11 |
| All members frozen | 30; 29; 32 | 100 each | 24; 45; 30 | 15; 15; 11 |
| The primary killed | 100 each | 100 each | 23; 33; 31 | 22; 25; 21 |

So the aim of twice the usual p99 was missed in three runs of nine. At the kill, 7 to 11 of the transfers that touch that shard got 40001, against 4 or 5 before. The cause of that difference was not looked for.

## What is left

- A starts up to 64 backends as the fault begins, and bystanders get the cold ones.
- A transaction that must record a commit and has used no shard picks one by its session's number, bad or not.
- Waiters keep their connections, so a pool that they share with others can run dry.

## The details at 6a0b8132

These were in the manual, which now keeps only what a user acts on.

### One bad shard

Transactions that wait for a shard which is down or slow cannot take the other shards from the rest.

A gateway calls a shard a *straggler* once it has been silent for 0.3 s, or its answers have been late that long: by 20 ms more than four times the usual shard's delay. Waits for locks do not count. A statement's own time counts only if it names one row by its key, and the shard's processors are saturated.

- A transaction that waits for a straggler rolls back if it keeps a backend on another shard, and over half of that shard's `--max-backends` were in use at its last statement there. Eight such transactions in the cluster, and at least one on each gateway, may wait all the same, until the straggler has been silent for 3 s.
- It then waits, holding nothing, for the shard to recover, or half a second if it is only slow. After that it is retried silently, or gets 40001 if it is exposed. `sluice.retry_timeout` bounds the wait.
- A statement that draws from a sequence counts as waiting for shard 0. So does stored code, once its draw has waited 0.3 s. Four such draws on each shard may wait all the same.
- Reads of reference tables go to another shard.

Rows that the waiters have locked stay locked. And each waiter keeps its connection, so give an application's pool room for them, or lower `sluice.retry_timeout`.
