# How does a statement's trigger act once?

A statement comes to several shards, and PostgreSQL fires its triggers on each. So one that did more than notify or raise was refused, and with it all transition tables. Audit schemes and counters use both.

| Option | Verdict |
| --- | --- |
| Silence the trigger on the shards, and have the gateway fire it afterwards by a write of no rows | That write needs the same rights, columns and policies, and fires the `BEFORE` triggers again. It would also be one more part that decides what follows a write. |
| Fire it on the shard that ends last | No shard knows that it is the last, and none has the others' rows. |
| **Let the function begin by asking** | Chosen. It is one more cue among the turns that row triggers take already. |

A `BEFORE` trigger acts on the shard that asks first. For an `AFTER` trigger each shard hands over its transition tables and waits. When all have come, one goes on and the others return at once. `calls.Firings` decides that, without I/O.

**Transition tables.** A shard cannot be given more rows in its own. So each statement of the function that names a table is a call, and the gateway puts a `WITH` query in front of it, with the rows as a parameter. That serves `EXECUTE` too. The alternative was to rewrite the body around a variable, which cannot reach `EXECUTE`, and would need a body for each table that shares the function.

**What is checked as it runs.** The design needs all of a statement's parts in one batch. Inserts in pieces or in runs already kept away from tables with such triggers. Rather than prove that for all plans, the gateway remembers which triggers have acted, and refuses the statement if one comes again, or if shards wait at different ones.

**A wrong guess.** A statement within stored code that is no call runs on one shard, so its trigger just acts. The function tells that by the users' functions on its stack. But PostgreSQL prints SQL functions without their schemas, so the two that run a key's action passed for users', and a cascade across shards fired the trigger four times. The script found it.

**A difference that is refused.** PostgreSQL fires the main query's `BEFORE` trigger ahead of the write in `WITH` that feeds it. The steps of one write come the other way round.

**Not built.** `TRUNCATE` runs as DDL, which serves no calls. A trigger may list it, as audit triggers do, and the `TRUNCATE` itself is then refused.

`TestWebsOfStatementTriggers` adds such triggers to the generated webs of keys.

## Cost

It is two round trips for each shard. These triggers give a table no cues for its rows.

These are medians in milliseconds, from two alternating runs on two shards and three cores of a crowded machine. Differences of a few milliseconds are noise there.

| Statement | 0.6.0 | With the fixes that followed it |
| --- | --- | --- |
| An update of 1 row under a trigger with a transition table | 12, 8 | 13, 9 |
| The same of 20,000 rows | 298, 347 | 266, 288 |
| An insert of 1 row with a serial key, under a `BEFORE` statement trigger | 34, 16 | 20, 20 |
| The same of 10,000 rows | 99, 121 | 124, 102 |
| An update of 1 row whose row trigger passes `xml` in a call | 8, 6 | 9, 8 |
| The same of 200 rows | 324, 361 | 574, 547 |
| A `FOR UPDATE` loop that updates each of 2 rows | 12, 42 | 25, 29 |
| The same of 200 rows | 395, 462 | 1,097, 1,009 |
| 100 calls that each gather rows | 431, 446 | 421, 451 |

## Who is asking?

The function that asks is open to all, since a trigger may run as any role. A role that forged the request used up a trigger's turn, or was handed other shards' rows.

| Option | Verdict |
| --- | --- |
| Compare the caller's name in the stack with the trigger's function | PL/pgSQL leaves out the schema of a function that was on the path when it was compiled. Refusing namesakes would break a schema for each tenant. |
| A secret in the body, or in the trigger's arguments | Everyone can read `pg_proc` and `pg_trigger`. |
| Refuse users' code that names the function | That is a proof from text, and defaults, domains and operators can name it too. |
| Always let the first shard act | A cascade's trigger may not fire there, and the rows would still go to the forger. |
| Announce the firing in the trigger's `WHEN` | That of an `AFTER` trigger is evaluated when it is queued. |
| **Hidden triggers before and after the table's own** | Chosen. Only PostgreSQL fires them, and between them only that table's triggers run with nothing else on the stack. |

The second is needed for a trigger that `UPDATE OF` or `WHEN` skips on one shard, whose turn could otherwise be claimed later.
