# A handler could catch Sluice's own failures

Found by a model reading every `RAISE` in the catalog's scripts.

**How it showed.** While a backend could not reach its node for a serial value, `WHEN OTHERS` caught the 40001, and the function committed its failure. `WHEN assert_failure` caught refusals. After a call, a handler could catch 53400 and other errors of Sluice's resources.

**Cause.** The lost connection was raised as an ordinary error. Refusals relied on `OTHERS` passing over `assert_failure`. The gateway had a list of single codes.

**Fix.** Failures that restart are raised like refusals, and the node turns them into 40001. A handler that names that condition gets a guard which raises Sluice's errors again. The gateway keeps whole classes of errors from handlers.

**Test.** `test/calls/handlers_test.go`.

**Cost and what is left.** Code cannot catch such a class even if a function within its call has raised it on purpose.
