# Operations as types

## The problem

A program was a list of steps, and a step had 30 fields, 12 of them booleans. Five places in the executor worked out from those what kind of step they had: three to run it, one for `EXPLAIN` and one for cursors. The last listed what a cursor cannot do, so a new kind would have passed by default. Some operations took several steps, and found each other by position: a claim sat on step 0, and used steps `After` to `After+2`. The executor had 5,324 lines and no test without a cluster. Keys across shards and larger joins both had to land there.

## Options

| Option | Verdict |
| --- | --- |
| A `Kind` field on the step | It keeps the 30 fields, and an operation of several steps still has no place. |
| Types in the executor only, chosen from the flags by one function | The planner would know the kind, turn it into flags, and have it guessed again. Nothing would rule out a claim in pieces. |
| A tree of operators that pull rows, as in Vitess | Rows go between steps as parameters, and one step's may feed several later ones, so it is no tree. At `READ COMMITTED` each step must also announce all later ones, which takes the flat order. |
| One type for each combination | A claim's lock is dealt, and so may a gathered step or the last be. That multiplies. |
| **Three small sums: dispatch, stage and ending** | Chosen. Three, three and four types cover every program. |

A step is now its text, its route, its dispatch and its conduct toward snapshots. The flat list stays beside the stages, since arguments and `EXPLAIN` name steps by number.

The planner backtracks. So each step begins as a `Gather` in a `draft`, which is copied before a strategy and put back after a refusal, and is wrapped only once the strategy has its other steps. Before, a refused strategy cut the list back, and would have left its claim on a step 0 that survived. No statement that does so was found.

## For joins

A repartition is a stage that leaves its rows somewhere other than in memory, and a dispatch that hands each shard its share. `Deal` is the same in memory. A join or grouping in Go is a stage or an ending around an operator, as `Fold` is. What is missing is a `table` that spills. It is one type, in `table.go`, but arguments read its columns directly. A stage that runs no SQL also needs a number for its rows, which today is a step's.

## One route

Whole statements, split inserts, steps, pieces and `COPY` each built their own parts. Now `send.go` addresses, queues and sends them. The executor sees the transaction through an interface, which is what lets tests fake the shards. A package of its own would have made the compiler guard that route, but nearly all of a `Run` would have had to be exported. A test reads the gateway's source instead, and lists the files that send.

A statement for one shard still makes no `execution`.

## The details at 6a0b8132

These were in the manual, which now keeps only what a user acts on.

### Plans that span shards

A statement for one shard is relayed as it is. For any other the planner writes a **program**, which is plain data in `gateway/plan/physical`. A **step** is one SQL statement. Everything that is done with steps is a type there, with a counterpart in `gateway/execute` that runs it, shows it in `EXPLAIN`, and says whether a cursor may use it.

| Kind | Decides | Types |
| --- | --- | --- |
| Dispatch | What each shard gets of a step | The same for all; `Narrow`, only its own keys; `Repartition`, its share of gathered rows; `Deal`, the same for a write, in order; `Copies`, a reference table's write |
| Stage | How steps give rows to later ones | `Gather`, in memory or on disk; `Trace`, the rows that a recursive query reaches; `Claim`, which locks only as many rows as a `LIMIT` takes; `JoinLock`, which locks the rows of a join after it has run; `Write`, for writes that share tables |
| Ending | How the client's result comes about | `Return`, with any merge and limit; `FirstRows`, a join tried on the first rows of one table; `Fold`, sums in the gateway; `Pour` and `InsertRuns`, inserts in several statements; `Count`, the tag of an earlier step |

A cached program assumes few rows, which travel as parameters. When they turn out to be many, the executor asks for another program (`execute/methods.go`), and the rows travel as files.

In a `Write`, a shard gets all its steps as one SQL statement (`plan/exchange`). Between two of them it stops at an **exchange**, as stored code does for a call, to hand over the rows of one and get the inputs of the next. So PostgreSQL itself hides each step's writes from the others, and holds back triggers and checks.

To add an operation, give it a type in `physical`, make it in `plan/draft.go`, and implement the interface in `execute/stage.go` or `dispatch.go`. `execute/fake_test.go` runs programs against fake shards. Work on rows that needs no transaction belongs in `execute/operator`.

All statements, `COPY` included, reach their shards through `execute/send.go`. A test fails if a second route is added.
