# A loop over a locking join was refused

**Found by** a model testing the fix for cursors that repeat rows. No release has it.

**How it showed.** `FOR r IN SELECT ... JOIN ... FOR UPDATE` whose body updates those tables got 0A000 about a `ctid`.

**Cause.** To skip rows that the code has written, the query asks for their places, which no join across shards can carry.

**Fix.** Such a join goes without, so it belongs to the open cursor-in-code-repeats-rows.

**Test.** `TestALoopOverALockingJoinUpdatesItsRows` in `test/calls`.
