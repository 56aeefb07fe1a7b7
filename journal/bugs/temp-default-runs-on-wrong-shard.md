# A temporary table's default ran a function on the wrong shard

Found by a model testing isolation.

**How it showed.** A default that called a function of one key gave NULL, and its write was lost.

**Cause.** Such a definition was meant to be refused. The check looked the function up without its arguments, and so found none that takes any.

**Fix.** It passes as many. The expressions that PostgreSQL has stored are checked too, which covers operators and `LIKE`.

**Test.** `TestATemporaryTableTakesNoFunctionOfAnotherShard` in `test/calls`.

**Cost and what is left.** It is a refusal with 0A000, at the definition. Such a default was right only for keys of shard 0.
