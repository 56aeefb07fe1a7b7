# A cursor gave rows that its own transaction had outdated

This was `cursor-keeps-its-settings`, and half of `volatile-function-in-cursor`.

**How it showed.** A cursor reads a view that compares with `current_setting('app.tenant')`. After the tenant was changed, `FETCH` still gave the first tenant's rows. And a volatile function in a cursor missed what the transaction wrote between two fetches.

**Cause.** Rows are computed ahead. PostgreSQL computes each at its fetch, unless its plan sorts or stores them first.

**Fix.** A plan has a `Basis`: the role, the settings that the query and its code read, and the tables that its volatile functions read. A fetch gets 0A000 once the transaction has changed one. That replaces the [check of the role](cursor-keeps-its-role.md). A setting that is set back, and a write that is rolled back, do not count.

Settings that are named were not enough. `at::date` reads `TimeZone`, and a function follows `search_path` where each tenant has a schema.

Nor were the conversions that the text spells. Twelve queries without a cast still gave the old zone's rows: by a comparison of a `date` with a `timestamptz`, a `UNION`, or a function's `RETURN`. The planner does not know expressions' types, so `plan/zones.go` lists the uses of a time that convert nothing, and counts all others. Counting every table with a time in it would have been shorter, but would refuse a plain export.

A cursor that locks rows is exempt, since its shard computes each at the fetch. But a fetch carried the settings of the last statement that had reached a shard, so it too gave the earlier tenant's row, as a model testing it found. It now carries the present ones.

| Considered | Why not |
| --- | --- |
| Cursors on the shards | They were built once, and [made five bugs](cursor-mixes-settings.md). |
| Run the query again, and skip the rows that were fetched | The new rows need not start with the old. |
| Refuse after any `SET` or write | That stops the loop that fetches a row and updates it. |

**Cost.** The refusal comes also where PostgreSQL's plan would have kept the old rows, as with a sort. It stops a loop that updates a table which the cursor's function reads, unless the function is `STABLE`.

**What stays.** A volatile function does not see other transactions' later commits, since a statement has one snapshot.

**Tests.** `test/session/outdated_test.go`, where a refusal passes only if PostgreSQL's row has changed. `TestACursorTakesASettingOnce` and `TestAVolatileFunctionInACursor` in `test/transactions`.
