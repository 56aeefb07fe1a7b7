# A table of the same name decides what a function's names mean

Found by a model testing the operator's tools.

**How it showed.** The SQL function `purge(balance int)` ran `DELETE FROM accounts WHERE balance <= $1`. With an `archive.accounts` that lacks `balance`, and that was not in the search path, it deleted all 8 rows of `shop.accounts` in place of 1. PL/pgSQL got a false 42702 in the reverse case.

**Cause.** A call's variables become parameters when the function is defined. That went by one guessed search path, although the proofs beside it try each.

**Fix.** The names are read with each schema first. One whose meaning differs becomes a parameter with a mark. The gateway settles it when the call comes, by the caller's path: a column, the parameter, or 42702.

**Not built.** Refusing such a function is three lines. But an archive's or a tenant's copy of a table that is one migration behind is ordinary, and would have broken functions that never use it.

**Cost.** A call with such a name is parsed and bound once more. The DDL binds each call once for every schema that has one of its names.

**Test.** `calling_namesakes.sql` in `test/sql`.
