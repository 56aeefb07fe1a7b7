# Actions overtook checks at a bound, and in updates

Found by a model following up leads from the code.

**How it showed.** A `DELETE` of 100 parents removed a row that `RESTRICT` protects. An `UPDATE` of only two did the like.

**Cause.** The agenda gave up the order of rows after 32 changes between checks and actions, and took an update's action for all rows at once.

**Fix.** The bound is gone: each turn takes at least one note, and the notes are limited already. An update's action is cut like a deletion's. It was taken whole since one parent may take another's old values, and their children must not be mixed up. So a cut now takes along the parents whose values it needs, which PostgreSQL must have changed first.

Keys that name different columns of one parent had no order of rows at all, since their notes share no values. A row's notes are made one after another, so each is now paired with its neighbour of the parent's oldest action.

Three other bounds also ended in a weaker check, and now give 54000: the depth and size of the paths of deleted rows, the ranges that change hands in a global key, and the pairs among rows that change shards. The last had let a swap commit among 4,400 rows.

**Cost.** A turn takes several round trips, 7 to 10 ms on a crowded machine. Only a parent whose check depends on an earlier one's action needs one. A chain of 20 such parents takes 0.13 s, as before. One of 1,000 takes 10 s, and took 0.13 s when it was not checked.

**Test.** `checks_in_turn.sql` in `test/sql`.
