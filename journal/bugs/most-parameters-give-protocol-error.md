# A statement with 65,535 parameters failed

Found by a model testing what clients send. ORMs cut their batches to exactly that size.

**How it showed.** An `INSERT` into a table with `DEFAULT now()`, or a join that gathers rows, got 08P01. On one shard it got 54000.

**Cause.** The gateway passes its own values, such as the time and gathered rows, as further parameters. The count has 16 bits, and the description of a step did not check it.

**Fix.** `Step.Fit` writes those values into the text of a step that has no room for them. Each has a cast already, so its type stays the same. For a description, parameters of one type share a number. The first try wrote NULL there, which left no room for the parameter by which the planner asks for an expression's type.

**Cost.** Such a step is parsed at each run. One that takes a view apart, and has no room for the shard's token, still gets 54000.

**Test.** `TestValuesThatSluiceAddsCannotOverflowTheParameters` in `test/profiles`, which used to expect 54000.
