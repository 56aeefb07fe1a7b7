# set_config ignored its parameter's type and cast

**Found by** a model testing SQL, with JDBC and psycopg 3.

**How it showed.** `set_config('app.admin', $1::text, true)` with JDBC's `false` set `FALSE`, so a policy that compared it with `'false'` showed other rows. A `uuid` kept the client's spelling, and in binary format got 0A000.

**Cause.** The gateway reads plain arguments itself. It took a parameter under a cast for one, and used its bytes.

**Fix.** A shard computes such an argument, as it does any other expression. A `char` parameter loses its trailing blanks.

**Cost.** One more round trip for each call with a cast parameter, also if that is text already.

**Test.** `TestSetConfigCastsItsParameter` in `test/sql`.
