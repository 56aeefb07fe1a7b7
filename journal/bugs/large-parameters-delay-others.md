# Large parameters delayed all other statements for their shard

**Found by** a model measuring [large rows](../large-rows.md#the-other-direction).

**How it showed.** At 1 Gbit/s, a short read waited 10 s behind 40 inserts of 24 MB.

**Cause.** A link wrote its frames in the order in which they were sent.

| Option | Verdict |
| --- | --- |
| Make large senders wait for the link | Others would still wait for one message, which is 2 s at 256 MiB. |
| A second link for large requests | A transaction's requests share a stream, and a later one may be the large one. |
| Pieces of all large messages in turn | The receiver would hold a part of each at once. |
| Pieces of one at a time (chosen) | |

**Fix.** A request or row of over 256 KiB goes in pieces of that size, and all other streams' frames go between them. Its own stream's later frames wait behind it. The link does not number its texts afresh while a message can be overtaken.

**Cost.** One write for each piece, and one more copy of what a message does not lend. Small messages pay for two comparisons. Large ones still wait for each other.

**Test.** `TestOtherStreamsPassALargeMessage` in `internal/link`.
