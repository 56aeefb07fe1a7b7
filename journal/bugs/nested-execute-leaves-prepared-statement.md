# Nested dynamic SQL left a prepared statement

**Found by** a model reading [the guard before `EXECUTE`](folded-code-leaves-traces.md).

**How it showed.** `PREPARE` and `DEALLOCATE` passed that guard inside a further `EXECUTE`, behind a nested comment or a dollar quote, and appended to a text that starts as DDL. That is so only where dynamic SQL makes no call, as before any table is placed.

**A wrong guess.** We feared that one session could so reach another's statements. It cannot: a backend that has run such SQL serves only that session from then on, a client's own prepared statements are in its gateway, and the node's have names that nobody can read. But the statement stayed on that one backend, so the session's later transactions found it or not by chance, perhaps in an older form.

**Fix.** No pattern can find every such text. After a transaction that may have run one, the node deallocates whatever SQL has prepared. The guard stays, for its clearer error.

**Cost.** One more statement after such a transaction, in a round trip that it already had.

**Test.** `TestNestedDynamicSQLLeavesNoPreparedStatement` in `test/calls`.
