# Groups that HAVING ruled out raised errors

**Found by** a model testing SQL.

**How it showed.** Across shards, `SELECT attr, sum(val::int) FROM t GROUP BY attr HAVING attr = 1` gave 22P02 for another group's text. So did `EXISTS (SELECT val::int FROM t)`.

**Cause.** PostgreSQL moves such a condition into `WHERE`, and drops the select list of a simple `EXISTS`. The steps kept `HAVING` for the end, and gathered that list.

**Fix.** Before aggregates are split, the conditions that only compare the groups' keys with constants move to `WHERE`, unless there are grouping sets. Each item of such an `EXISTS` goes under `CASE WHEN false`, where it still needs its rights. An `EXISTS` with its own `LIMIT`, `DISTINCT` or `ORDER BY` is evaluated in full, as other gathered subqueries are.

**What failed.** At first every condition without aggregates, subqueries or volatile calls moved. A model testing the fix showed that `100 / v > 30` then overtook its guard `v >= (SELECT ...)` (`having-overtakes-its-guard`), and that an operator which returns a set was put under `CASE` (`exists-with-set-operator-is-refused`). Such operators are told by name, so only this rewrite looks for them: elsewhere that had their namesakes refused (`set-operator-refuses-namesake`).

**Still open.** `having-computes-excluded-groups`: groups that only such another condition rules out can still raise errors.

**Cost.** One more pass over a query with `HAVING` when it is planned.

**Test.** `never_computed.sql` in `test/sql`. `TestAGroupThatAnExpressionInHavingRulesOut` shows what is open.
