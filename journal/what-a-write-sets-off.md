# What a write sets off

Who knows what follows a write, and how few round trips does that take?

## One graph

Eight functions walked the foreign keys, each by its own rules, and each by a search of all tables for the children of one. They disagreed: some followed a cascade into tables that merely inherit, which PostgreSQL does not, and only the planner's knew that an update of other columns sets nothing off.

Each table now has the keys that refer to it, and `Catalog.Reaches` yields the writes that follow from one, in the order of PostgreSQL's queue. The roles of an action, the obstacles to a move, a cascade's place in the queue, the planner's footprints and the lines in `EXPLAIN` are loops over it. The usage of code and the passing on of obstacles go over the same edges, within their own recursions.

## One wave

A statement's entries and each of its foreign keys took round trips of their own. The code for one key is a chain of questions, such as where the parent is, its lock, and a second look if it is missing.

| Option | Verdict |
| --- | --- |
| Rewrite each check as a table of states | Twice the code, for the same chains. |
| One SQL function that takes all keys | The keys' parents are on different shards anyway. |
| **Run the chains as coroutines, and send what they ask at the same turn together** | Chosen. `Checker.together` has 100 lines, and no check changed. |

Errors still come in PostgreSQL's order, since a check that has missed must take a second look, and that waits for the checks before it.

Two things stay apart. One unique key is claimed after another, or two writers of the same values would each get one and deadlock. And a lock by a snapshot goes alone.

**The price.** A row's parents are now locked at once, and not in the order of its keys. Beside a transaction that locks two of them `FOR UPDATE`, that can deadlock where PostgreSQL would wait, and one of the two then restarts. Plain updates do not conflict with those locks.

A plain insert also asks for its notes in its own batch. An update does not: a second part in its batch would have it take a snapshot of all shards, and conflict more.

**No gain in throughput.** With 8 clients on 3 shared cores, an insert under 2 unique and 2 foreign keys takes 26 times PostgreSQL's time and 19 times its CPU (one run), where the last release took 28 and 16 times on other cores. That load is bound by CPU, and waves save only round trips. They were not timed over a slow network.

## How far it is checked

The generated webs of keys, writes and statement triggers ran 10,960 statements on seeds 1 to 4, mostly on three shards. Half of them compare the tables' contents. None differed from PostgreSQL, and about 3% were refused. The goal was 100,000: a crowded machine ran about 15 a second, even with `-web-steps 300`.

A later search on new seeds ran 111,645 statements, with 200 writes to a web, all on three shards: 28,000 in webs of keys, 18,141 of writes, 16,303 of statement triggers, and 49,201 in `TestWebsThatMove`, which also moves tables and runs twelve kinds of migration. Half of them again compare contents. Nine differed, and all but one of those were cut down to a few tables, or understood from their text:

| Times | Difference | Now |
| --- | --- | --- |
| 2 | A write in `WITH` took a unique value that a later one freed | [Fixed](bugs/value-is-taken-before-it-is-freed.md) where the writes run as one |
| 2 | A row of a `MERGE` did so | Open, as `value-is-taken-before-it-is-freed`. `TestWebsThatMove` passes over it. |
| 1 | One write's cascade took a child from another's check | [Refused](bugs/cascade-overtakes-another-writes-check.md) |
| 1 | A cascade within a shard deleted a child that an older key across shards would first have updated, so no `UPDATE` trigger fired | Open, as `cascade-skips-update-trigger` |
| 3 | A `BEFORE` statement trigger of a table that actions changed fired once more, or once less. The latter did not repeat from the tables' contents alone. | Open, as `each-action-fires-statement-trigger` |

The last two need the one queue. No fix was built for them, and a refusal would stop the deletion of any user whose audited rows refer to it twice. No difference came from a move or a migration. Only 4,000 of those statements ran after the fixes, and then 10,000 more, 4,000 of them on eight shards. These had no difference, and their claims were [audited](audited-claims.md).

One refusal gives the wrong reason. An upsert on a global key, fed by a write in `WITH` that changes a key, was told that a trigger had misplaced its row. Its cause was not sought.

## What is not done

The plan was one queue that also runs the keys within shards, whenever a write has both an action and a key across shards. A setting would switch PostgreSQL's own triggers off for that statement. That would replace `overtaken.go`, `paths.go`, `Overtaking`, `Link` and `agenda.ahead`, and close `action-is-checked-early`. It is not built, so each shard's own queue, the agenda, the turns of calls and the deferred events are still apart.

To go on:

1. Give each key within shards that `Reaches` finds beside a key across shards the triggers of a `Crossing`, under a condition that only a privileged setting makes true. PostgreSQL's own get the opposite one. Other keys, and so the main job's, pay nothing.
2. Set that for the statements whose walk has an action and a `Crossing`.
3. Delete the bridges, with `TestWebsOfKeys` and `TestWebsOfWrites` as the check.

Measure it first. [Leaving inner cascades to the gateway](bugs/cascade-overtakes-check.md) once made a bulk deletion 40 times slower.
