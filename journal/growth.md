# What grows as gateways × shards, or as shards × shards?

Each suspect was read for its cost at 280 shards and 100 gateways. [full-size](full-size.md) has the runs.

## Links between shards

A reader that has waited 30 ms for a prepared commit has its shard ask the home. That shard dialled the home, which takes five round trips with TLS, and closed the link once it was idle. Of 78,000 pairs nearly every question dialled. On separate machines 7% of all prepared branches ask.

| Option | Verdict |
| --- | --- |
| Keep all links open | 78,000 of them, each with three goroutines and a buffer at both ends. |
| The gateway answers "undecided" itself, if it has not sent the commit | It spares the home a query. But once the commit is sent the home must still be asked, so that is a second protocol beside the first. |
| **The gateway passes the question on** | Chosen. It is linked to both shards already. Question and answer are unchanged, so the core and its simulation are too. |

For that, the listening side of a link may now make calls. [many-machines](many-machines.md#links-between-shards) had rejected this, since a stalled gateway is what the question is for. That was true of few questions: most come from a slow network. So the shard dials only if the gateway fails or takes 150 ms. A stalled gateway now holds such readers up for 180 ms, where it was 30.

Gateways carried 218 of 219 questions a second on 16 shards, and 1,057 of 1,089 on 64. In deep overload it was four in five.

## Counts

`TestATransactionCostsNoMoreInALargerCluster` runs the real cores, attempts, proofs and beats in the simulation, with the same load on each shard, deadlocks, and one failover. It takes two seconds.

| For each transaction | 8 shards, 3 gateways | 64, 23 | 280, 100 |
| --- | --- | --- | --- |
| Messages on streams | 7.3 | 7.2 | 7.4 |
| Probes for deadlocks | 0.51 | 0.51 | 0.57 |
| Questions to meta nodes | 7.7 | 7.3 | 7.4 |
| Confirming rounds | 0.10 | 0.11 | 0.10 |
| Steps | 52 | 51 | 52 |

Its first form also checked the history's order, and had not ended after ten minutes. It leaves out what the simulation only models: links, elections and the topology. Those were counted from the code:

| Work | Rate | At 280 shards and 100 gateways |
| --- | --- | --- |
| Heartbeats of elections | 5 a second for each standby | Within each shard |
| A gateway's links | Nothing while they have no streams | 28,000 links. Each end looks at its own twice a second. |
| Watching the topology | One call a second for each node | 940 a second. One change is one record for each node. A burst is gathered for 0.1 s, and by standbys for 2.8 s. |
| Primaries' beats, for the horizon | About 6 a second each | 1,700 a second |
| A term's start | A round on each primary, and an empty request on each link where an answer waits | Bounded by the work under way |
| Surveys for [weak machines](placement.md#weak-machines) | A call on each primary every 4 s | 70 a second |
| Pins | A call on every shard each 5 s, from each gateway with an old snapshot | 1,100 a second with 20 exports |

## What still grows

**An archive's point** held back all commits until the slowest shard had answered. [Now](archive.md#cutting-at-a-timestamp) only shard 0's wait for that.

**A cursor in an open `REPEATABLE READ` transaction** stops pruning on every shard. Its next statement may go anywhere, so that is its right, as on one PostgreSQL. An export by one statement gives up the horizon once every shard has taken its snapshot, and is fetched ahead to the gateway's disk, so that the shards can let go too. With the main job's four exports the shards remembered 1.4 million commits after 50 s. With only the plain one, 16 shards remembered 3,000.

That stays, within `max-idle-in-transaction` and `max-transaction-age`. These were reasoned about:

| Option | Why not |
| --- | --- |
| Hold only the shards that the transaction has reached | Its next statement elsewhere would get 40001 with no fault or conflict. `pg_dump` works just so. |
| Give up the snapshot once a cursor has been fetched ahead | The same, for whatever follows the cursor. |
| Hold only the tables that it has read | PostgreSQL has one horizon for a database. |
