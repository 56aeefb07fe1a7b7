# A step's text showed gathered rows to the code that it ran

Found by a model looking for siblings of [printed plans](set-clause-prints-hidden-rows.md).

**How it showed.** A role read a barrier view's count in a function, and passed it to another of its own. That found the view's hidden rows in `pg_cursors`. An argument with the words `SQL statement "` made an error's context quote a `SECURITY DEFINER` function's variables.

**Cause.** A backend that waits in a call runs statements by `EXECUTE`, with their parameters spelled as constants.

**Fix.** Arrays of text, which is how gathered rows travel, stay parameters, and an immutable function makes constants of them for the planner. They are dealt over eight, since PostgreSQL copies a parameter for each use. Other constants have their double quotes escaped, so that the node finds where the step's text begins.

A call's other values [followed later](call-shows-variables-to-its-functions.md).

**Cost.** A call of a function for each array.

**Test.** `TestAStepsTextHasNoGatheredRows` in `test/calls`.
