# Conversions that no statement shows

Two kinds of wrong answer outlived [the second look](second-look.md). Text such as `now` became a time by a shard's own clock, and a number became `regclass` by a shard's own ids. Each had been closed case by case, by rules that fired only where a type was sure, so every new shape was open. Both happen inside a type's input function.

## Replacing the input function

A PL/pgSQL function can stand before one, if it takes a type that is stored like `cstring`. It then covers every way in at once. We measured that for `timestamptz` on PostgreSQL 15, on a busy machine:

| | Built in | Wrapped |
| --- | --- | --- |
| `COPY` of 500,000 rows with one time, two runs | 334 and 338 ms | 1,050 and 997 ms |
| A prepared `SELECT` with one as a text parameter, two runs | 0.13 and 0.11 ms | 0.08 and 0.09 ms |

The second row is noise. The first rules it out, and so does that such a function cannot report a soft error, which `pg_input_is_valid` and `ON_ERROR` need. [The experiment](variants/time-input.sql) is kept.

For `regclass` and its kin neither matters: they are rare in rows, and catalog queries run on shard 0, which keeps the built-in functions. So on the other shards their input, receive, send and integer casts all refuse a user's id. Only `oid` cannot be treated so, because `tableoid` and `TG_RELID` are a shard's own and have that type too. For it the gateway refuses code that has both a client's `oid` and a use for one, without following the value.

## Times

These were reasoned about from PostgreSQL's source, and not built.

| Option | Verdict |
| --- | --- |
| Define `now` as a zone's abbreviation, which is looked up first | Free, and complete. But the file must lie in PostgreSQL's own directory. |
| Assignment casts from text | PL/pgSQL would use them, but so would `INSERT`, where PostgreSQL gives 42804. |
| Let the planner inline a SQL body for `timestamptz_in`, as for `nextval` | It does not inline around the placeholder that `SELECT INTO` and `RETURN` convert. |
| Refuse what cannot be proved | `EXECUTE ... INTO` and `FETCH` can never be, and are ordinary. |

What was built turns the burden around. A place that converts gets a guard unless its value is proved to be no text, and the guard looks at the types when it runs. So a gap in the proof costs a regular expression, and no wrong time.

- **Casts** from the four string types to the built-in times, their arrays and their ranges are in `pg_cast`. `date` had stayed out because `date(text)` would take `date($1)` for itself. Its argument is now a domain that is filed among the times, so an untyped parameter still goes to `timestamptz`.
- **Stored trees** name each remaining conversion exactly, so its operand is wrapped in a call that does not print. The upgrade does that to old views.
- **Bodies** get their guards as text. An assignment goes through a record, which keeps the value's type. `INTO` has no expression to wrap, so its value goes through a text variable; that is refused under a `DateStyle` that prints zones by abbreviation.

A cast in place of the guard was the first design. It needs the target's type, and `NEW.at` has none until a trigger is made, and another after `ALTER COLUMN`. So each guard is marked with the text that it replaced, analysis always reads the original, and all guards are made again after any DDL.

The reader of assignments goes by words, since the parser gives no positions. To check it we forced a guard on nearly every assignment, `RETURN`, `INTO` and loop of 176 bodies in PostgreSQL's regression scripts for PL/pgSQL. Of 2,276 lines of output 7 changed, all of them the wording of errors in code that is there to fail.

## The session's values

`current_setting('transaction_isolation')` in a function gave the backend's value, and `inet_client_addr()` NULL. [Stored code](stored-code.md#settings) had rejected replacing `current_setting` as too slow for policies. But an inlined `CASE` on a constant name folds to the built-in call, so only planning pays: 0.049 ms against 0.006 for `SELECT current_setting('app.t')`, the least of 200 on a very busy machine. With the test in a function of its own it was 0.064. The values travel with the clock, to statements whose code may ask.

## Prepared literals

Keeping a backend's prepared statement for each session's settings would end sharing. Instead, when a session first changes `DateStyle`, `IntervalStyle` or `TimeZone` after a Parse, a shard says which literals are times, and spells them under the old settings. That costs a few round trips once for each statement.

## Rights to a dropped subquery

PostgreSQL checks no rights for a subquery that its planner folds away, and a step that gathers it got 42501. The generator used to set those aside, and then found one in `COPY` that it could not. Predicting the planner is hopeless, so after such an error shard 0 is asked to explain the client's own statement. If it may, the error becomes 0A000. The generator now excuses nothing of this kind.

## Checks

| Check | Result |
| --- | --- |
| The generator with rights, triggers and waits on 388c4e5, seed 802 | 25 differences in 2,502 statements: calls past a `LIMIT`, merged calls, subqueries never reached, writes in `WITH` and waits. |
| The same just before this work, seed 801 on 1, 3 and 8 shards | 2 differences in 90,248, both needless 42501s: the one above, and a view's column that only an unused `WITH` query named. It took 50 minutes of processor time. |
| After it, at e1b0f74: seed 801 again, and seed 804 of the plain generator | No difference in 60,000 and in 120,183. The shorter run need not reach the two statements above, so `rights.sql` has one of each kind. |
| The 22 TPC-H queries, written from memory, on 60,000 synthetic line items and 4 shards | PostgreSQL's answers with no, two and five reference tables. |
