# Making the sale measurable

The job is defined by its mix and its skew. Three things in that definition do not survive a literal implementation.

## Hot events sell out in a second

By arithmetic: at 150,000 statements a second, holds and checkouts use up about 22,000 listings a second. The leading event draws 4.5% of them and has 1,000. It is gone in a second, and the hot set moves only every 30.

| option | why not, or why |
| --- | --- |
| Let them sell out. | A quarter of the browses would return nothing and as many checkouts would fail at their first statement. The job would get easier the faster a system ran it. |
| Put sold listings on sale again. | "No listing is sold twice" would stop meaning anything. |
| Draw again when the event is sold out. | The skew flattens as the run goes on. |
| **Hand the rank to another event.** | The skew is Zipf 0.9 at every moment, and every transaction does its full work. |

None but the last was built. It also sharpened the checks: with a tenth of each event's listings kept back, a browse must return exactly ten rows and a hold must find one.

## A pipeline cannot look before it commits

A pipelined checkout sends COMMIT before it sees a row count, so `WHERE status <> 'sold'` protects nothing: the buyer would be charged for no listing. A second sale has to be an error, so `listings` has `CHECK (sales <= 1)`. The client chooses listings from its own map of what it has taken, which alone would never test that, so one checkout in a hundred goes for the listing chosen last. A refusal for a listing that nobody contested counts as a wrong answer, since it is how a checkout applied twice would show.

## The number of shards in a checkout

The shares by shard count are exact only if the client knows the placement. It computes Sluice's hash and Citus's itself, and compares them with the server's at the start. A seller is a function of the listing, so it can choose listings by their seller's shard. A test that ran checkouts alone found 31 in 5,000 a shard short, on 4 shards. I blamed the contested listings, wrongly: an event had only listings left whose sellers shared its shard. In the job, holds use over a third of an event's quota and retire it before that, so the test now draws them too.

## The client's own cost

It shares cores with the servers, so it writes the protocol itself after logging in. Measured against one PostgreSQL, one run of 2 to 3 s each on a shared 32-core machine:

| load | threads | client CPU a statement | p99, single-shard |
| --- | --- | --- | --- |
| point reads, closed loop, 866,000/s | 32 | 9 µs | 0.8 ms |
| the sale at 20,000 statements/s | 32 | 91 µs | 1.7 ms |
| the sale at 60,000 | 6 | 53 µs | 1.5 ms |
| the sale at 60,000 | 4 | 45 µs | 2.0 ms |
| the sale at 60,000 | 2 | 31 µs | 141 ms, saturated |

I had expected the protocol code to be the cost. It falls with the number of threads and with saturation, which points to wake-ups instead; it was not profiled. So the client takes a fifth of the cores by default. A schedule for each session was set aside by reasoning: an arrival would wait behind its own session's last transaction while thousands of others were idle.

## What counts as late

Dropping refused transactions from the histogram would let a system reach any p99 by refusing. They go into a bucket beyond all others, so a run that refuses more than 1% has no p99 at all.

## Notifications, the feed and a queue

These were slow for long because nothing timed them. Two ways to time a delivery were open. A consumer beside the load can report its lag, but then the goodput is the writers', and a feed that falls behind for ever still shows a fine rate. So each sender waits for its own message to arrive. The frame's latency is then from the statement to the receiver, and a closed loop's goodput is the rate that is really delivered. The price is sessions: the feed gathers commits for up to 100 ms, so 10,000 a second take over 1,000 of them.

A message is its sender's number and a count. That catches a loss, a double and a change of one sender's order, and not the order between senders, which `sluice verify` checks. The queue counts each job's additions less its completions, and compares what is left with the table.
