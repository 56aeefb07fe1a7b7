# A gateway that could not serve was ready, and healthy in `status`

Found by a model following the manual as a new team would, also as `status-praises-cut-gateway`.

**How it showed.** A gateway that was cut off from the shards failed every statement, and the balancer kept sending clients to it. One that was cut off from everything knew, but `status` called it healthy.

**Cause.** Readiness looked only at the oracle, and `status` took any byte in answer to its greeting for health.

**Fix.** A gateway is not ready once no shard has [served](lone-shard-0-stops-all.md) it for 10 s. It then answers the greeting with 57P03 and the reason. The first version took every error there for that, and so called a gateway unhealthy that only wanted a PROXY header; an existing test caught it.

**Cost.** A gateway cannot tell a cut from a cluster that is wholly down. After 10 s of that all gateways are unready, and a balancer with `shutdown-sessions` closes their clients.

**What is left.** One shard is enough to be ready, since one that is down must not take all gateways out of service.

**Test.** `TestNodesThatCannotServeSaySo` in `test/failover`.
