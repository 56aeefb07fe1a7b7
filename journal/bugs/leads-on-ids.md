# Leads on ids that proved not to be bugs

A model followed up two leads from earlier testers. Neither gives a wrong answer, so nothing was changed.

## 08007 with no shard down

A gateway with 2 MiB of spill ran `INSERT ... RETURNING` of 10 to 20 MB. On one shard, where the commit travels with the statement, the client got 08007 once the result no longer fitted. Its id read `committed`, and the rows were there. Across shards it got 53400, `aborted` and no rows.

The commit cannot be stopped by then, and every other error promises that nothing was committed. So 08007 is the only true answer, and the lookup settles it.

## An autocommit setval uses up no id

That is so, and `test/session/idrule_test.go` requires it. No rollback undoes a `setval`, so `aborted` could not promise that it had no effect.
