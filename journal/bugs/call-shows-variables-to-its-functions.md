# A function read the variables of the code that called it

Found by a model looking for siblings of [gathered rows in a step's text](step-text-shows-gathered-rows.md).

**How it showed.** A function that a call's statement ran found that statement's variables in `pg_cursors` and `PG_CONTEXT`. On other shards, it could have them [quoted in its context](context-shows-token.md).

**Cause.** A waiting backend runs a statement by `EXECUTE`, whose list of parameters is fixed. So values were spelled into the text.

**Options.** A record as one parameter does not work, since the parser cannot see its fields. A cast from a parameter of text would call users' casts, and would be computed for each row where the type's input is only stable. An immutable function that reads the value as its sample's type has neither fault, and the planner folds it to a constant. We chose that.

**Fix.** A call's values go the way of gathered rows, through `sluice.step_value`. PostgreSQL copies a parameter for each use, so each value joins the smallest of the eight, and a large one stays alone. A Bind for a call ends with `sluice.hush`.

**Cost.** Two calls of small functions for each variable of a step, and one for each Bind. On a saturated machine, the best of 600 runs of a call on two shards with 3 variables took 3.4 ms in 0.6.0 and 3.6 ms now. With 500 variables, the best of 80 went from 11.2 to 15.0 ms.

**Tests.** `TestAFunctionCannotReadItsCallersVariables` in `test/calls`, and `TestALargeVariableIsCopiedOnlyForItself` in `internal/shard/callback`.
