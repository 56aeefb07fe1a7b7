# Large rows in a shard node

## The problem

A node [held four copies](bugs/large-rows-swell-shard-node.md) of all the large rows that were being read, and queued them all for its link at once. Rows of 900 kB could fill that queue too, since a request that has ended gives up its backend while its rows still wait.

## Options

| Way | Finding |
| --- | --- |
| Only lend rows to the link | One copy of each is left, with no bound, and the link still breaks. |
| Send a row in pieces, under the stream's credits | The node would hold nothing. But the gateway needs whole rows, and would hold a part of each at once. Not built. |
| A budget for each link | Alone, memory would grow with the number of gateways. It now holds only the rows of [slow links](bugs/narrow-link-holds-large-rows.md). |
| One budget, taken when a row's header has come | Chosen. PostgreSQL holds the row anyway, and waits on its socket. |

The order matters. A stream first waits for its credit, so a client that reads nothing holds no share. It then takes its share, reads the row into a buffer of just that size, lends that to the link, and gives the share back when the kernel has it all. A cancelled row is skipped without a buffer, so that its transaction survives. So is one that turns up among quick reads, which then runs again by itself.

Any smaller piece of a result waits for the link if over 4 MiB are queued. That holds its backend, so a saturated network now slows the shard down and breaks nothing.

## A wrong guess

We took the rest of a row to follow its header at once. But PostgreSQL keeps the last 8 kB in its buffer until it has more to say, and the next row may wait for a lock whose holder waits for a share. No search for deadlocks sees that. So a share lapses if its row is not on the way after a second. A testing model then queued 20 such rows, which lapsed one after another and held a stranger up for 17 s. So one that lacks only those 8 kB lapses after 50 ms. Rows that hang so are held beyond the budget, one for each backend at most.

## Figures

These are single runs on three cores, beside other work.

| | Before | After |
| --- | --- | --- |
| The node's peak, with 80 readers of 10 MB | 3.4 GB | 207 MiB |
| The longest wait of a short writer meanwhile | 2 to 5 s | 1.6 s |
| 80 readers of 24 MB at 1 Gbit/s | The link broke. | No error |

A small answer pays for two stores to a pointer. A piece of 32 kB takes the link's lock once more.

## The other direction

80 inserts with a parameter of 24 MB each, at 1 Gbit/s, broke no link: the gateway's own bound on long messages refused half of them. The node peaked at 391 MiB. A short read waited 10 s behind them, until [they went in pieces](bugs/large-parameters-delay-others.md).
