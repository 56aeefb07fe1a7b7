# Checking claims where they are used

A shard trusts a statement's `Access`. One that is too narrow gives a wrong answer only beside the right concurrent commit, so tests seldom meet it. `test/claims` compared whole statements with the locks of a plain PostgreSQL, in the scripts and one generator. It saw no steps, no calls, none of the gateway's own statements, and no keys.

Now the primary of a cluster under test puts a function before a statement and one after it (`shard/overreach`). The second fails the statement if the backend shows more than was claimed, and the node's log then fails the test or the run of `sluice verify`.

## What it sees

| Use | Seen by | Must be within |
| --- | --- | --- |
| Opening, locking or writing a table; a sequence; an advisory lock | The backend's new locks | The sets of tables, the mode, and the kind of proof |
| A search, write or deletion in a table that was locked already, or that the claim lets it write | PostgreSQL's counts for the transaction | The same; a blind statement may search only what it changes |
| A write or a row lock under another shard key | A digest of the other keys' rows, before and after | `Keys` |

Steps, calls and the gateway's own statements are covered, and code that calls is judged at each stop.

It does not see keys that are only read, DDL, or a statement that fails. It compares rows only in tables of up to two pages, and only if both digests had the same snapshot. Statements that may run deferred checks are left out, since earlier claims count for them. So are the steps of a move and of filling a key, which claim nothing on purpose.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| Keys | A hidden row trigger | Not built. It would be exact, but tested tables would have a trigger that users' lack, which changes `COPY`, DDL and what the catalog tells the planner. |
| | Reading the WAL | Not built. A deletion's record has no key, and the verdict would come after the commit. |
| | **A digest of the rows outside the claim** | Chosen. It changes no table, and most tests' tables are small. |
| Tables | Locks alone | Tried, and wrong for the last step of a gathering, which names a table under `WHERE false` to get its types. `test/sql` gave dozens of such alarms. |
| | Counts alone | They include earlier transactions until they are flushed, and a forced flush would hide that from the node's own use of them. |
| | **New locks, and counts where there is a figure from before** | Chosen. |
| Verdict | In the node | The commit is in the same pipeline, so it would need a round trip that users lack. |
| | **In the backend** | Chosen. The node logs it too, since a retry or a handler can swallow the error. The first one that was found was swallowed. |
| How often | Every statement | A keyed write would take several times the processor time, and no read would count as quick enough for a lane. |
| | **A text's first 16 runs, a read's first one, and then one in 61** | Chosen. An audited run teaches the lanes nothing. |

A claim holds for one version of the schema. A statement that DDL has overtaken is restarted anyway, so the verdict is dropped if that version is not the latest.

## Cost

With the switch off, a statement costs one test of a pointer.

With it on, on a saturated machine, in processor time of all nodes (one run each, side by side):

| | Off | On |
| --- | --- | --- |
| An update by key, repeated | 1.49 ms | 1.61 ms |
| A read by key, repeated | 0.46 ms | 0.51 ms |
| An update with a new text, in 100 rows a shard | 3.6 ms | 11.3 ms |
| A read with a new text | 4.7 ms | 5.3 ms |

The gate's tests of 18 packages took 9,064 CPU-seconds with it, where their recorded weights add up to 9,056. Single packages differed by a third or more either way, so that shows only that the cost is small. The densest, `test/differential`, took 476 and 619 with it and 450 without, as the machine's load varied. No whole gate was timed both ways.

## Where it is on

It is on in `sluice verify`, and in the packages whose gate tests have passed with it. `test/testcluster/audit.go` lists the rest, of which only `test/failover` was tried: no claim was too narrow, and one election went to another member than its test wanted. The deep tier has not been run with it, and turns it off.

## What it found

- [Deferred checks that code set off](bugs/code-settles-without-waiting.md) did not wait for an acknowledged commit.
- [An upsert](bugs/upsert-stores-unclaimed-key.md) stored a row under an unclaimed key.
- [A `WITH` query](bugs/with-query-acts-on-one-shard.md) locked and wrote on one shard only.

Each was turned into a wrong answer before it was fixed. The first two came from existing scripts. One narrow claim is left: a subquery with `FOR UPDATE` that a join confines to several keys may lock other rows of those shards, if PostgreSQL's plan does not pass the condition on. This is from reading. No answer can rest on such a lock, since another plan would not take it.

`TestAStatementFailsIfItUsesMoreThanItClaimed` makes 11 claims too narrow by changing a trigger's body behind the gateway, and wants each caught on both shards. A bug planted in the gateway, which claims no key for an addition, fails `sluice verify` within its first 80 commits.
