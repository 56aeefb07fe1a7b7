# A query saw what its own function had written

Found by a model that checked what the manual admitted.

**How it showed.** One subquery called a function that charged sellers, and another summed their credit: 594 for 600.

**Cause.** To a shard each step is a new command, so it sees the writes of earlier steps.

**Fix.** The first fix refused it. Now such a statement is planned again, and gathers the rows of those tables before any function runs (`plan/readfirst.go`).

**Test.** `test/sql/testdata/calling_answers.sql`, where five lines that wanted the refusal now want PostgreSQL's answer.

**Cost and what is left.** Those rows travel whole, even for a sum. A function with `EXECUTE` may write any table, and gathering them all would make large queries fail that work. So it is still refused at run time, if it has in fact written the table. So is a later step that locks or writes it.
