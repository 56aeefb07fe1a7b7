# A transition table's rows passed as one text

Found by a model trying other systems' bug reports.

**How it showed.** Under a trigger with a transition table, a row with the word "today" could not be written or deleted, and the refusal quoted columns that the role may not read. Rows that broke a domain's `NOT VALID` check could not be repaired. A write through a view got 42501 if the table's schema was closed.

**Cause.** The rows were one parameter, cast to an array of the table's row type. That names the type, runs its domains' checks, and looked like a client's text that may read the clock.

**Fix.** Each column is an array of text, read as the planner reads gathered rows (`plan.StoredRows`). A refusal quotes no parameter of a call.

A gathered value is spared its domain's check by a function that takes the token. That is not done here, since any code can hand over rows of its own making. So a column whose check would show has its domain's base type, as a call's other values have.

**Cost.** See [the timings](../statement-triggers.md#cost).

**Test.** `transition_values.sql` in `test/sql`, and `TestARefusalQuotesNoValueOfACall` in `test/calls`.
