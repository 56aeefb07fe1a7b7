# A gateway that could not serve kept new connections

Found by a model following the manual as a new team would, also as `starting-gateway-swallows-clients`.

**How it showed.** With two hosts in the connection string, every client landed on the first gateway, which was cut off. If that had been restarted, clients hung without an answer.

**Cause.** Logins did not look at readiness, and a gateway listened long before it accepted.

**Fix.** A gateway that is [not ready](ready-without-shards.md) refuses with 57P03, before the login, which is the only place where libpq goes on to the next host. One that is starting lets connections wait for its first 5 s, so that a script which starts it and connects at once still works, and then refuses too. Cancel requests always pass.

**Cost.** A client of a gateway that takes over 5 s to start must try again, as with PostgreSQL.

**Test.** `TestNodesThatCannotServeSaySo` in `test/failover`.
