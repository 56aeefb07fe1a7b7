# SET TIME ZONE INTERVAL took its number for seconds

**Found by** a model testing SQL.

**How it showed.** After `SET TIME ZONE INTERVAL '120' MINUTE` the zone was +00:02, and local times were stored nearly two hours off. After `INTERVAL '2' HOUR` every statement failed.

**Cause.** The gateway passed on the interval's text without the fields that say how it is read.

**Fix.** If there are fields, a shard reads the interval first, and the setting gets its spelling.

**Cost.** One more round trip for such a `SET`.

**Still open.** After `SET LOCAL TIME ZONE INTERVAL '-18:29:44'` an insert gets 0A000. The zone is passed on by its name, and PostgreSQL takes no name whose offset has seconds.

**Test.** `zone_intervals.sql` in `test/sql`.
