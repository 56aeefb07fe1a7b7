# Classes: an analysis that fails closed

## The problem

A million generated statements had agreed with PostgreSQL, and the first probes outside the generator's grammar did not. `(balance).max` gave a row for each shard. `THEN comment LIKE` made a body pass for DDL, so the call saw one shard. An aggregate whose step was `set_config` lost its setting, and `random()` behind an operator left the copies of a reference table different.

All had one cause. The planner looked for dangers by prefix and by token, and trusted the rest.

## Functions

`catalog/classes.txt` gives a class to each of some 3,500 names: all of `pg_proc` on 15 to 18, the compiled functions of the 20 trusted extensions, and the built-in types, whose names are casts. 2,081 are pure, 884 cannot be called from SQL, 450 read one server's catalogs, and 117 fall into 14 small classes. The first draft came from the old prefixes and from volatility. The stable and volatile names were then read through, since volatility misleads both ways: `crosstab` and `table_to_xml` are stable and run queries, and `pg_partition_root` is immutable and reads a catalog. `ts_rewrite` runs SQL with two arguments and is pure with three, so a line may name an arity.

A test walks `pg_proc`, and passed on 15.20, 16, 17 and 18. It also holds that whatever PostgreSQL calls unasked, for an operator, cast, type or aggregate, is pure, but for the `reg` and `pg_` types and `aclitem`. So only users' own need to be tracked. Shard 0 describes their operators and casts, an aggregate is described as a body that calls its steps, and a domain has its checks as text.

| How to find hidden calls | Verdict |
| --- | --- |
| `EXPLAIN VERBOSE` of each statement | A round trip for each new plan, and it shows nothing of triggers or bodies. Not built. |
| One flag for the whole catalog | What there was for writes. For volatility it would refuse every write to every reference table because of one cast. |
| Operators by name, and casts by the types that the statement involves | Chosen. It finds too much, but only near the odd object. |

Node kinds are on an allowlist too. Of 26,106 queries and writes in PostgreSQL's regression scripts, only the 37 with `CURRENT OF` have another kind.

## Bodies

Two hand-written readers of tokens became `catalog/routine`, which runs pg_query's PL/pgSQL parser and then the SQL parser on each piece. The guess was that this would be a plain library call. It is not, because that parser has no catalog:

- It takes `o orders%ROWTYPE` for a scalar, and rejects `o.k := 1`. A block labelled `o` that declares `k` makes that name known. The parser complains of one row at a time, so the body is compiled once more for each.
- Its output leaves out a record's default. `DECLARE r record := (SELECT ... FROM orders)` would have gone unseen, which is the very fault being fixed. It also takes the types `r`, `re` and `rec` for `record`. Quoting those words makes them plain variables.
- It leaves out aliases, which can hide the key argument. Each becomes a variable with a default.
- It gives no positions, so the rewriting of `CURRENT_TIMESTAMP` still goes by the scanner's words. The parser says which statements are DDL or `NOTIFY`.

Of 1,284 bodies in the regression scripts, 52 could not be read, and so counted as able to do anything. Most are there to fail, or use syntax from after 17. Ten assigned to a field of a field, which is now read when written with `:=`. 200,000 mutated bodies did not crash the parser, which matters because it is C code inside each gateway.

## Questions for PostgreSQL

The type of `'now'` depends on its surroundings, and whether `r.count` is a field depends on types that the gateway lacks. The first was guessed by rules for operators, columns and 14 functions, and was wrong in `CASE`, `ARRAY` and `UNION`. Now such a plan is *unsettled*: a shard describes it once with parameters in place of the constants, and it is planned again. For a field the question is a join with `USING`, which takes no call in a column's place.

What went wrong on the way:

- A rejected description aborted the client's transaction, so the next question failed with 25P02. Questions now run inside a savepoint.
- `json_build_object('now', 1)` leaves a parameter without a type and fails the whole description. The constants are then asked about in halves.
- Two parameters make `GROUP BY` and its select item unequal. Constants at the same place in equal expressions share one.
- Refusing every doubtful field broke `r.count` over `json_to_record`. Trusting it gave one shard's count for `g.total` over a function in `FROM`.

## Transaction ids

Refusing `txid_current()` would break audit triggers on plain tables. It is classed as a lock, so shard 0 keeps the branch and joins the commit, and the id stays one. Snapshots and statuses cannot be made right, since the usual outbox reader compares them with ids from all shards. They are refused.

## Access

The same walk gives each function and table its effects and the tables that it reads, writes, locks and refers to. That is the `Access` which shards are told, and the list of relations that an old snapshot is checked against. A trigger counts only for the kinds of write that fire it, and a cascade only for its own action. Otherwise every `UPDATE` of a table with `ON DELETE CASCADE` below it would lose its place in the row's queue. A trigger that may assign the key, or return another row, touches all keys. So does one that uses other distributed tables, though most stay on their row's key; proving that was not tried.

## What stayed open

*Closed since: see [conversions](conversions.md).*

Text that holds `now` and becomes a time while a view, a body, `json_to_record` or `COPY` runs still reads the shard's clock. So does `'today'` in a body where nothing shows its type, which differs only across midnight.

| Option | Verdict |
| --- | --- |
| Refuse every conversion of text to a time | `(data ->> 'day')::date` is in most schemas. |
| Wrap the types' input functions | Every parameter and every `COPY` field would pay for a SQL call. |
| Casts from `text` in `pg_cast` | PostgreSQL would no longer take `date(t)` for a cast, and existing views and PL/pgSQL's assignments would not use them. |

These three were reasoned about, not built.

## Earlier runs

At 2f0e33f, before this work, seeds 701 to 704 of `test/differential` with `-workers 4 -statements 252000` compared 1,009,398 statements on 1, 3 and 8 shards. None differed, and 0.06% were refused. On a saturated machine about two in a million got a 40001 that one server would not give. The 22 TPC-H queries gave PostgreSQL's answers on 4 shards with 60,000 line items, with all tables distributed, with two as reference tables, and with five.
