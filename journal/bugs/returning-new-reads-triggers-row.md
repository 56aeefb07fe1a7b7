# `RETURNING new.x` read the trigger's row

Found by a model that tried what is new in PostgreSQL 18.

**How it showed.** A trigger with `#variable_conflict use_column` stored 25 for 1025. Without that line PostgreSQL gives 42702, and Sluice stored the same value.

**Cause.** Names were bound by the rules of 17, where `new` can only be the variable. The proof that code stays on its shard took such a column for the row's key too, so a later statement ran on the wrong shard.

**Fix.** The binder lists the names that 18 takes for the written row. Calls and the proof both go by that list.

**A wrong guess.** I expected the column to win if the trigger's row has no such field. PL/pgSQL takes any field of a record for a variable, and gives 42703.

**Test.** `returning_rows.sql` in `test/sql`, on 18.
