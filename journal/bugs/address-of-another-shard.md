# A node at another shard's old address was taken for that shard

Found by a model testing splits and moves, in two forms.

**How it showed.** Shard 1 was down, and a primary of another shard came up at its address, in a term of the same number. A committed id read `aborted`, a committed row was not found, and an insert was acknowledged and stored on the wrong shard. After a crash in which two shards swapped addresses, a participant asked the wrong shard about its prepared transactions, and 1 to 16 acknowledged transactions kept one of their two rows.

**Cause.** A record outlives its node, and nothing on a link said whom it was meant for.

**Fix.** A link's handshake names its far end, by shard and member, and any other node hangs up. `topology.Map.Primary` and a node's list of peers give out only named addresses, so every request and call is covered without a change of its own, also through a relay. The member is named too, since a split's tool counts answers by member, and `status` would show one node twice.

The port for replication does the same through the login's user name. PostgreSQL's own check of the system identifier does not do: both halves of a split have the same. That case came from reading, and was not seen.

The cluster is named by its secret, which the handshake already proves. Two clusters that are given one secret are not told apart, and the manual now says so.

**Cost.** One more round trip to open a link to a shard node.

**Tests.** `TestNodeAtAnotherShardsAddressIsNotTakenForThatShard` in `test/failover` got all three wrong answers before the fix. `TestANamedAddressReachesOnlyThatNode` in `internal/link`, and `TestPortRefusesALoginThatIsMeantForAnotherMember` in `internal/shard/postgres`.
