# An action's default was in no claim

**Found by** a model testing isolation.

**How it showed.** Write skew at `SERIALIZABLE`, through a function in the default of `ON DELETE SET DEFAULT`.

**Cause.** The defaults of a statement's own table were left to the planner, which adds those that the statement asks for. A table that refers to itself gets them by its action too.

**Fix.** An action that comes back to that table adds them.

**Test.** `TestReadsOfDefaultsAndDDLCount` in `test/serializable`.

**Cost.** None.
