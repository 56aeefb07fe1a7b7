# `CALL` in stored code dropped its outputs

Found by a model testing stored code across shards.

**How it showed.** A procedure emptied an account and returned the amount in an `INOUT` argument. Its caller kept the old value, and the money was gone.

**Cause.** Such a call was meant to be refused if its description had columns. A backend that waits in a call describes every `CALL` as having none.

**Fix.** The outputs are now assigned. The catalog tells their positions and types, and the call gets an `INTO` with those arguments. A step learns whether a `CALL` has rows by opening a cursor for it, which runs nothing. The gateway fails the call if the row is missing.

**Test.** `test/sql/testdata/calling_outputs.sql`. Its first draft passed an integer for a `numeric` output, which PostgreSQL rejects.

**Cost and what is left.** A `CALL` that runs as a step takes one more subtransaction. Overloads with as many arguments and other outputs get 0A000. A variable that needs a cast is assigned, where PostgreSQL gives 42601.
