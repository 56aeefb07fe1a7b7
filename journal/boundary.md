# The retry boundary

*The boundary stands. Aborts and retries are now decided in [the attempt](attempt.md), and a lost result is [stored with its outcome](failover.md#the-result-of-a-commit-whose-reply-is-lost).*

This entry is reasoning, checked by tests. No alternative was built.

## The problem

A transaction may be replayed only while its client has seen none of its results. If each place that writes to a client had to remember that, one of them would forget.

## The choice

All bytes pass through `boundary.Output`. Its callers say only whether bytes are a reply (BEGIN, Parse, Bind) or a result. One function writes to the socket, and sets the exposed mark first. `Txn.Retry` is the only way to another attempt, and goes ahead only if `Output.Rewind` agrees.

| option | why not |
| --- | --- |
| Mark on adding a result | Nothing could be retried after its first row, though the row had not left. |
| Flush early when memory is short | Whether a client sees 40001 would depend on load. Results go to disk instead. |
| Keep sent replies to compare with a replay's | A length and a checksum do that in 12 bytes. |

`early_flushes` is counted by a check of its own, on every send before a batch's end, so a wrong caller would show there.

## What was harder than expected

A commit that travels with its statements saves a round trip, but the gateway then cannot take it back. Every way out (an error, a cancel, a lost link, a client that has gone) must first learn the outcome, or a committed write could be replayed. All of them go through one function, `Txn.abandon`.

If the link dies after such a commit, the write is there but its row count is not, so the gateway can neither replay nor answer. Shards therefore send a statement's results before they wait for its commit. In the rare case that those are lost too, the client gets 08007.
