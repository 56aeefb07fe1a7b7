# A cascade between two triggers with handlers could not commit

Found by a model testing keys across shards.

**How it showed.** Deleting a parent gave 0A000 from the guard at the commit.

**Cause.** An action that ran ahead of a call had its own triggers' calls served for the outer statement. Those took shards off the outer statement's list, and shared its shelf of notes.

**Fix.** Such an action serves its calls itself, one level deeper.

**Tests.** `global_key_handlers.sql`.
