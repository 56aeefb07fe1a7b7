# Clients that time out took an overloaded shard's goodput to nothing

**Found by** a model that checked records under overload.

**How it showed.** At twice capacity with the manual's `statement_timeout` of 5 s, about 1% committed and nobody got 53300. Clients that hung up after a second fared the same.

**Cause.** The oldest waiter was admitted first, a moment before its deadline, and was cancelled on its backend. Refusing any crowd mends that only if over 400 wait, and not under a long `--admission-delay`.

**Fix.** A line serves the newest first for a second after a client has given up, if most of that client's time went in the queue. At first only those counted that left the queue itself, and that changed nothing: cancelled work ends so quickly that everybody is admitted just in time. With a delay of 10 s, 20 s of overload then committed 1,181 in place of 4.

**Cost.** While that lasts, a patient client can be passed over until the overload ends.

**Test.** `TestAnOverloadWhoseClientsGiveUpKeepsItsGoodput` in `internal/gateway/admit`.
