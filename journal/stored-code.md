# Stored code: one clock, and one shard

*Bodies are no longer scanned for words, but [parsed and classed](classes.md). Text that becomes a time is [guarded](conversions.md). A view that is taken apart now has [its owner's rights](exact-rewrites.md#rights).*

Functions, triggers, policies and checks run inside a shard, where the gateway cannot rewrite them for each call. That gave two wrong answers. Only the chosen designs were built; the others were reasoned about.

## The clock

An INSERT into four shards fired an `updated_at` trigger with four different values of `now()`. On a reference table such a trigger had to be refused.

| Option | Verdict |
| --- | --- |
| Set the backend's own start time | Needs C code in PostgreSQL. |
| Refuse code that reads the clock | Nearly every schema has such a trigger. |
| Rewrite `now()` and the keywords in all DDL text | Misses DDL in `DO` blocks. ORMs compare a default's text with their model, and would alter it for ever. |
| Replace `pg_catalog.now()`, and wrap the keywords | Chosen. |

PostgreSQL finds a built-in function by its OID without looking at `pg_proc`, so the original is renamed and a SQL function takes its name. That reads a setting, and falls back on the backend's time.

A custom setting would let any role forge the time in an audit trail, and a signature would cost a hash for each call. `backtrace_functions` is the one string that everybody can read, only a superuser can set, and nothing acts on.

`CURRENT_TIMESTAMP` is a node of its own and no call. In a stored expression it is wrapped in a call that ignores it. Marked as an implicit cast, the call does not show when a default is printed. This rests on the text of node trees, which is internal, so test/sql's clock script must pass on each new PostgreSQL. Bodies that are kept as text get their words rewritten.

The time travels only with statements whose functions, triggers, policies, views or checks can ask for it, and costs those one more statement in the same write. Any function that writes counts, since it may use a default. An UPDATE whose trigger called `now()` took a median of 0.59 to 1.09 ms, against 0.47 to 0.98 ms with `clock_timestamp()`: six alternating pairs of 2,000, one client, on a busy machine.

## Declared functions

The first check looked for the words `key =` in each statement, and trusted whatever stood on the other side.

| Option | Verdict |
| --- | --- |
| Wrap each key in a call that fails on the wrong shard | A scan of an empty table never evaluates it. |
| A policy on each table that fails for other keys | It sees the rows that are there, not the one that is missing. |
| Prove it with the planner's own analysis | Chosen. |

The useful fact is that the key of any row that a shard has is local to it. So loops over rows and `RETURNING key INTO` need no reasoning about values, only about where a variable's values come from. All variables of one name count as one, and the order of statements is ignored.

A proof made declarations mostly needless: the catalog tries each argument in turn. An undeclared function must also prove the keys that it inserts, because the trigger that checks them costs every insert into the table a hash.

`EXECUTE` is the loss: generic history triggers build their INSERT from the table's name. The target could be a plain or reference table, where no guard would notice the row.

A later check, which compared procedures written for it with plain PostgreSQL, found three calls that reached the wrong shard: `CALL` counts output arguments, `t.name` is a call when `t` has no such column, and a variable's type can round a key. All three gave silently wrong rows, and none is of a kind that the generator writes.

## Views and sizes

A view that is taken apart used to skip its own permission check. A first step that only checks would cost each such query a round trip. So each query that reads a part of the view gets `NOT EXISTS (SELECT FROM view WHERE false)`, which PostgreSQL checks and then plans away.

A write to a view could be rewritten to name the table, but would lose the view's rights and check option. So the planner is shown the table under the view's name and columns, and shards still get a write to the view.

Refusing `pg_table_size` would break `\dt+`. Its argument is often a column of `pg_class`, which only shard 0 can evaluate. So each shard reports the sizes of all distributed tables by name, as one row that is gathered like any other. The cost for thousands of tables was not measured.

## Settings

`SELECT set_tenant(5)` followed by a query under a policy gave the right rows on one shard and none on the others. The names that code sets are now read from its words, and the session asks the backend for their values after the statement. Asking after every function would cost each call a round trip, and custom settings cannot be listed.

A backend can never forget a custom setting, and reads it as empty where PostgreSQL gives NULL. Replacing `current_setting` would slow every policy. So a backend serves only sessions that have defined all of its custom settings, and a session remembers them as PostgreSQL does.

## Notifications

| Option | Verdict |
| --- | --- |
| PostgreSQL's own, with a listener in each node | A transaction that has notified cannot be prepared. |
| Raise a notice, and let the gateway publish it after the commit | Lost if the gateway dies, and not undone by an `EXCEPTION` block. |
| A row for each, which gateways poll | Chosen. It commits and fails over with the data. |

A round takes the rows that the last round's snapshot could not see. That needs no counter that commits would queue for. Reading all shards on one snapshot gives the order of commits, at the price of stalling while one shard is down. With two shards of three members and the listener on another gateway, 3,000 inserts arrived once and in order through a kill of each primary. From sending the INSERT the median was 19 ms, and the worst 0.77 s (one run). The polling grows with shards times listening gateways, and that was not measured; a push from the nodes would replace it.
