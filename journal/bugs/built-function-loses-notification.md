# A function that a block had built lost its notification

Suspected by a model while it fixed [the same function's clock](blocks-function-reads-shards-clock.md), and reproduced.

**How it showed.** A block made a function with `EXECUTE` and called it at once. Its `NOTIFY` reached no listener, though the block committed.

**Cause.** The gateway writes `pg_notify` for `NOTIFY` after the statement that made a function. Until then PostgreSQL's own ran, to which nobody on a shard listens.

**Fix.** The event trigger that binds such a function's clock keywords now writes that call too.

**Test.** `TestAFunctionThatABlockBuildsNotifiesAtOnce` in `test/sql`.
