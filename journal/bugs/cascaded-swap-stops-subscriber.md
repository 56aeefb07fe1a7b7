# A cascade swapped unique values

Found by a model following up leads from the journal.

**How it showed.** `ON UPDATE CASCADE` made two children swap the values of a global key. That committed, and a subscriber stopped for good.

**Cause.** Actions were left out of the test for swaps, since they change children in no order of their parents'.

**Fix.** They are tested too, in a form that needs no order: rows that wait for each other in a cycle fail in every one. In a published table the shards' own sequences must also serve, as for statements.

**Cost.** An action's changed values count toward the same limit as a statement's.

**Test.** `checks_in_turn.sql` in `test/sql`.

**Moving rows.** Those that follow an action to another shard are tested likewise. They also swapped their values unseen in an index with a user's function, whose entries are not computed. Computing them would put the function's name into the table's description, where a rename outdates it. Such an index has the shard key among its parts, so a statement whose shard keys go round in a circle is refused. `moved_rows_swap.sql` has that.
