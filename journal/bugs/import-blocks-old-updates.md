# An import stopped the application's updates on PostgreSQL 18

**Found by** a model testing the import and the feed.

**How it showed.** Updates failed on a table with a generated column and `REPLICA IDENTITY FULL`.

**Cause.** PostgreSQL 18 wants all columns of an identity published, and the import's publication left out generated ones.

**Fix.** It publishes stored ones, and the follower passes over them. A virtual one in such a table is an obstacle.

**Cost.** The stream carries those values.

**Test.** `TestUnusualKeysAndValuesAreFollowed` in `test/movein`, on PostgreSQL 18.
