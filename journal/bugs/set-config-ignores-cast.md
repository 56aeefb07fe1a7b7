# set_config ignored its parameter's type and cast

**Found by** a model testing SQL, with JDBC and psycopg 3.

**How it showed.** `set_config('app.admin', $1::text, true)` with JDBC's `false` set `FALSE`, so a policy that compared it with `'false'` showed other rows. A `uuid` kept the client's spelling, and in binary format got 0A000.

**Cause.** The gateway reads plain arguments itself. It took a parameter under a cast for one, and used its bytes.

**Fix.** Unless the cast is from text to text, a shard computes such an argument, outside the transaction. A `char` parameter loses its trailing blanks.

**What failed.** At first every cast was computed as a query of the transaction. A model testing the fix showed that this fixed the snapshot, so that a lock after it gave 40001 (`set-config-cast-restarts-lock`). Only a parameter of a user's type goes that way now.

**Cost.** One more round trip for each call that casts a parameter of another type than text.

**Test.** `TestSetConfigCastsItsParameter` in `test/sql`.
