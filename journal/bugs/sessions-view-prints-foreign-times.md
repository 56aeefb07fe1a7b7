# psycopg could not read sluice.sessions

Found by a model trying other systems' bug reports.

**How it showed.** The times of the gateway's own views ended with `Z`, whatever the session's zone and style.

**Cause.** The gateway printed them with its driver's encoder.

**Fix.** It prints the ISO style itself, in the session's zone, since these views must work while no shard does. For any other style, or a zone that it does not know, shard 0 converts them as it does a cursor's rows.

**Cost.** One round trip in those rare cases.

**Test.** `TestTheGatewaysViewsSpellTimesAsShardsDo` in `test/session`.
