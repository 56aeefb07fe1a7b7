# A link broke while its peer was only slow

## How it showed

`TestAGatewayKeepsToItsBoundsOnMemory/large_parameters` failed now and then on a busy machine, with 40001 and "the peer is silent". Four sessions send a parameter of 30 MiB to four shards, which is too much to replay. Beside 24 busy loops on four cores it failed in 2 of 4 runs.

## Cause

A shard spoke only when it was pinged. The ping came behind the frames that were queued already, and its answer needed the reader and then the writer. So 3 s of traffic in one direction broke the link, on a slow network as well. Timings in the shard showed, for each frame:

| Step | Longest |
| --- | --- |
| Reading it | 1.1 s |
| One `read` call, which went on for as long as bytes came | 0.66 s |
| The handler, which copied it | 0.93 s |
| A pulse's delay, since the node had one thread and Go cannot interrupt a copy | 1.6 s |

The reader also blamed its peer for the time that it spent in a handler.

## Options

| Option | Why not |
| --- | --- |
| A longer limit | A frozen or cut-off peer would be found later, and a larger frame would pass any limit. |
| Cutting frames up, so that pings overtake | The sockets' buffers still come first, and the answer still needs two goroutines' turns. |
| Beats from the reader, as it reads | They stop while a handler runs. |
| Beats from a thread outside Go | It cannot write to a TLS connection, and would speak for a program that hangs. |
| TCP's acknowledgements | The kernel gives those for a frozen process too. |

## Fix

Gateways already sent beats from a timer, whose goroutine goes first. Now both ends of every link do, while it has a stream or is in a large frame. Whoever beats also watches, or a link that is cut one way in a stream's first frame would never end. Only time inside a read counts as the peer's silence. A read takes at most 1 MiB. A reader that is kept away for 15 s ends the link, and says so.

A shard keeps a large frame in place of copying it, and passes the parameter to PostgreSQL in pieces between which others run.

## What is left

A process that gets no processor for 3 s cannot be told from a frozen one. One value of hundreds of MB is still copied in one go elsewhere, as in a result's row.

## Tests

`internal/link/silence_test.go`.
