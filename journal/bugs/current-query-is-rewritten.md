# current_query() gave the text that the shard got

**Found by** a model testing SQL (`current-query-shows-rewritten-text`).

**How it showed.** An audit trigger that stored `current_query()` got `$1` in place of constants that had varied, one shard's share of an `INSERT`'s rows, or one step of a statement.

**Cause.** The function ran on the shard, which never saw the client's text.

**Fix.** It is replaced as `inet_client_addr` is, and reads the text among the session's values that the gateway sends. That is the whole of a Query message, or the text of a Parse. A batch has one set of those values, so a statement whose code may ask begins a new batch if its text is another. Runs of one statement still go together.

**What was weighed.**

| Way | Fault |
| --- | --- |
| A parameter in place of the call, as for `now()` | The usual caller is a trigger. |
| Refusing it | That stops audit triggers whose other columns are right. |
| Sending the text to all dynamic SQL | Each `now()` copies all that the shard was told, so a long `INSERT` with such a trigger would take quadratic time. Dynamic SQL gets texts up to 8 KiB, and the call is refused beyond. |

**Cost.** Twice the text's size to each shard, only for statements whose code asks. A cursor's rows are computed ahead, so they have the text of the `DECLARE`, where PostgreSQL's have that of whichever `FETCH` computed them.

**Tests.** `current_query_test.go` in `test/sql`.
