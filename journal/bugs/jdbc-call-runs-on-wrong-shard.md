# JDBC's call of a function ran on the wrong shard

**Found by** a model testing drivers.

**How it showed.** `{? = call balance(?)}` gave 0 for half the wallets. After a write, a writing function ran on that write's shard, and the commit succeeded: rows for a plain table were lost, and others were stored where no key finds them. A function that called `set_config` left its value on a shared backend, where other sessions read by it.

**Cause.** The driver sends `f($1, $2)` with `$1` declared as `void`, and PostgreSQL leaves such arguments out. The planner counted it, found no function of that name with two arguments, and took the call for a pure one. If a default let the function take two, the key was read from the wrong place.

**Fix.** Such arguments are blanked out of the text before it is planned, so positions in errors stay right and the cache of plans needs no types. A parameter that becomes `void` only by a cast or by inference is found when the statement is described, and refused.

A call that no known function takes is now treated as an unknown name is: only shard 0 may run it, and says that there is no such function.

**Cost.** A statement with a `void` parameter is parsed twice more when it is prepared.

**Test.** `TestACallWithVoidParameters` in `test/sql`, and `TestWithoutVoids`.
