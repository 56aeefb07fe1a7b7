# A gateway that reached only the oracle's holder could commit nothing

Found by a model testing partitions.

**How it showed.** A gateway was cut off from two meta nodes, and still reached the holder and every shard. While that lasted, each commit and snapshot failed after 10 s with 40001, "timestamp oracle is unavailable". 3ee7572f committed under the same cut.

**Cause.** The holder used to ask its witnesses itself. With [the beat](../beat.md) the client asks them, and it could do so only directly.

**Fix.** Once a beat is a second late, the client dials each silent meta node through one that has answered, which only copies bytes. It tries the direct way every 2 s. The protocol is unchanged: an answer names its sender and its question, so its way does not matter. The same detour serves a client that reaches only a witness, and the shards' nodes too.

Letting the holder gather the answers for such a client would have been a second protocol to prove. A detour after half a second, as to a primary, would have every client dial the two survivors at each change of the holder, which takes 700 ms.

The direct way is tested by a call. A dial can return the kept link that was cut, whose silence nobody notices while it has no streams.

**Cost.** Ticks stall for about a second when such a cut begins, and then take one more hop.

**Test.** `TestAClientThatReachesOneNodeGetsTicks` in `internal/meta/oracle`.
