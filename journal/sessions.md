# Sessions: queueing, checkpoints and idle memory

## Queueing statements in place of reading ahead

A pipeline is only cheap if its statements and its commit reach a shard in one request, so the session must know what follows a statement before it runs it.

Two ways were weighed, and only the second was built.

1. **Read ahead.** On an Execute, scan the buffered input for more Bind and Execute messages and a Sync. That needs a second interpreter of the protocol, which must agree with the first on every name and error. It also finds less when a batch arrives in several packets, so the isolation of a statement would depend on TCP: alone it runs as an autocommit statement, and otherwise on a snapshot.
2. **Queue.** Handle each message once, in order, but let Execute only add a step to a queue. The queue runs when something needs its results: Sync, Flush, COMMIT, or any statement that the session answers itself. Later replies wait behind the steps, and changes to prepared statements go into a journal. If step k fails, both are cut back to where they stood at k.

The price is that a statement does not start until its batch's end arrives. In a profile of prepared point reads (64 pgbench clients, a busy shared machine, 45 µs of gateway CPU a statement), system calls took half, and the session's own code roughly a tenth.

Reading the code for order turned up two holes, and the comparison with PostgreSQL a third:

- Describing a new statement goes through a transaction that has started, and its error fails that transaction. Statements queued before it would then report 25P02. Now the queue runs first, on a cache miss only.
- VACUUM at the start of a pipeline commits by itself, so it needs a checkpoint behind it, like COMMIT.
- PostgreSQL takes a query's snapshot at Bind. A portal that was bound, left alone and executed after an INSERT showed the new row. Now a statement that may write first starts such portals.

The boundary tests showed a wrong guess. We assumed that each statement of a request is reported as it ends. PostgreSQL holds its output until Sync or 8 kB. So `statement_timeout` measured the whole batch, and a reader's rows could sit on a shard behind a slow statement, out of the 500 ms rule's sight. Sending such statements one at a time would cost a round trip each. A Flush after each costs a write on the shard, and is used only where it matters: with a timeout set, or while the transaction has only read. Its cost has not been measured.

## A checkpoint that moves

The first plan was to replay a transaction from its first message, and to compare and swallow the replies that the client already had. Its weak point is a replay that differs, say because a table was dropped between Parse and the conflict: the session is then in an earlier state than the client believes.

A batch with no result has touched no shard. So the checkpoint simply moves to the end of each such batch, and takes the open block, its modes, savepoints, settings and bound portals along. Those replies are never made twice, and their input is freed at once. Comparing is left for replies that leave in mid-batch, of which CopyInResponse is the only common one. If that differs, the session answers the message at which the client is waiting with 40001.

"A batch with no result has touched no shard" was wrong. `NOTIFY` writes a row and has only a reply, so a retry began behind it and the commit succeeded without it. Making its tag a result would have mended that one statement, and cost it its retry. Now `checkpoint` itself refuses to move once anything has reached a shard, and the comparing covers those replies too.

Session-level advisory locks are the one effect that a rollback does not undo. A replay first gave each call its earlier result, so a batch of lock, read, unlock read again without the lock. Three ways were weighed.

| | Fault |
| --- | --- |
| Put off each unlock until no retry is possible | A batch that unlocks and then waits for a row deadlocks with the row's holder, if that waits for the lock. Nothing detects it. |
| Keep what the attempt took for the next | The replay holds the lock during statements that came before it, which breaks the application's order of locks. |
| Give everything back, and call again (chosen) | A lock from before the transaction cannot be had back unbroken. If statements ran under it, a conflict is 40001. |

To check it, random transactions call a function that raises a serialization failure 40% of the time, and their messages are compared with those of a PostgreSQL where it never fails. 100 conversations with 636 silent retries showed no difference. Without conflicts, 600 conversations of 40 random steps showed none either, after one fix: in a failed block, PostgreSQL keeps its portals' names.

## Types that were inferred from an old catalog

A Parse is answered from the gateway's cache, and shards refuse the statement later if the schema has moved. It was then planned again, but with the parameter types of the first answer, as PostgreSQL does for a statement that was prepared before the DDL. `12:00+09` went into a new `timestamptz` column as 12:00.

Asking a shard at each Parse would add a round trip to every statement of psycopg and node-postgres. Always inferring anew would be wrong for statements that really are older than the DDL. So a statement is *unsure* until a shard accepts its catalog, which its first execution does for free. Only a batch that leaves a statement unexecuted, or describes it, pays for a read of the catalog.

## One parser for four versions

The parser is 17's. From `kwlist.h` and `scan.l` of each branch, 13 words that are plain names in 15 are keywords that cannot name a function in 17, `E'\v'` changed its meaning in 17, and 16 added numbers such as `0x1F`. The other 18 new keywords are unreserved, and change nothing. Linking four parsers was not tried, since their C symbols and tree types clash. Quoting the 13 words would move every position in the tree. So the second letter becomes `$` for the parser, and is put back in the tree.

## Rows that left during a failover

Transactions sent in one trip still got a few 40001s, "link broken", while nodes failed. The guess was the 500 ms rule, and it held: with a primary stopped, `BEGIN; SELECT; SELECT; COMMIT` sent the first shard's row after 500 ms, and could then not be retried when the second shard's link broke. Now due rows leave only if the shards being waited for answer a call. `TestRowsStayWhileAShardFailsOver` gives that very error when this check is taken out.

## Cursors and formats

A cursor must start at DECLARE, or it would see later writes. But drivers such as pgx choose binary results at each FETCH. If no row has been fetched, nothing has been written and the transaction has one snapshot, the query is started again in the wanted formats. Otherwise shard 0 converts the rows, as parameters of a VALUES list. Converting in Go would have meant a second implementation of every type's output.

## Idle memory

Measured by `go test ./test/session -run AreSmall -v -idle-sessions N`. Each session ran three prepared statements, one of them a write on two keys. The figures are bytes for each session, after a collection.

| Design | N | Heap and stack | Resident | The same with TLS |
| --- | --- | --- | --- | --- |
| After 2 s idle, a new goroutine blocks in the ordinary read, with a 2 KiB buffer | 6,000 | 9,900 | 13,500 | 18,500 and 25,700 |
| It waits on the bare socket, with no buffer | 18,000 | 7,900 | 11,800 | 14,700 and 21,300 |

The resident size includes what the collector keeps in reserve. With TLS it is still a little over the 20 KiB that we aimed at. What TLS adds lies inside `crypto/tls`, which has no way to release its buffers. An event loop with no goroutine for an idle session would save only the remaining stack, and was not built.
