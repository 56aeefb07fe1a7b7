# Behind PgBouncer, the retry loop confirmed a payment that never ran

Found by a model testing drivers and poolers.

**How it showed.** A client's idle connection to PgBouncer was dropped. Another client got the same session and committed. The first then noted the id that its driver still held, lost its connection, and was told `committed`.

**Cause.** The `DISCARD ALL` between two clients kept the announced id.

**Fix.** It begins a new series. Moving on by one would not do, since a pipeline predicts ids.

A new series for every `DISCARD ALL` would have been a new wrong answer. Some drivers send their pool's reset in one write with the application's next statement, which has noted its id by then, and a pipeline may have a reset in its middle. Their commits would read `aborted`. A pooler differs from both: it sends a Query message, and waits for the answer before it lets the next client in. So only that begins a series. A session that was greeted with an id has no pooler, and keeps its series too.

| Pooling | Ids |
| --- | --- |
| Session mode with `DISCARD ALL` | Right. |
| Session mode with another reset, or none | The gateway cannot see the change of client. The manual rules it out. |
| Transaction mode | The status is no use, but `sluice.transaction_id()` inside the block is right. |
| A driver's own pool | Right, if the id is noted after the connection is taken. |

The next series is not drawn anew. A pooler's session may be reset 10⁸ times a day under one pid, and 56 random bits would then repeat every two weeks. The secret moves by an odd stride that the session draws once, so it cannot repeat.

**Cost.** None that shows. A client that notes an id, sends `DISCARD ALL` alone and only then begins must note it again.

**Test.** `TestAGreetingHasNoIDByDefault` in `test/session`, with the real PgBouncer.
