# A role's trigger read another trigger's transition table

Found by a model testing roles and rights.

**How it showed.** A clerk updated a table together with one of its own, whose row trigger selected from the first table's transition table. It got all new rows, with columns that it may not read.

**Cause.** The gateway kept those rows by shard and depth of triggers, and gave them to any call at that depth.

**Fix.** A trigger that acts is given a random secret, which its function keeps in a variable and sends with its own calls. `calls.Transitions` gives the rows to no other.

**Cost.** One more setting in each call of such a trigger.

**Test.** `TestOnlyItsTriggerReadsATransitionTable` in `test/calls`.
