# Failover

The problem: replace a shard's primary within about a second, on unmodified PostgreSQL, without losing a write or serving a stale read, even when one of the three disks is empty or old. The current figures are in `docs/failover.md`. This entry says what was chosen and why. Only one design was built; the alternatives below were set aside by reasoning, unless a measurement is given.

## Members send state, not requests

The first sketch had a message for each step: canvass, report, appoint, join, admit, resign. Each needed a retry, a timeout and a rule for arriving late. In the design that was built, a member sends its whole state whenever it changes, and on a heartbeat, and works out its next step from the latest state of each peer. One sequence number deals with all lost, late and repeated messages. The core is about 900 lines with no I/O.

## Nothing durable in the node

A member must not go back on a promised term. Writing the promise to disk adds an fsync to each election, and is worth nothing on an old disk. But every term is stored in the meta nodes before anyone hears of it, so a starting member takes their term as promised. Positions come from PostgreSQL's WAL, with the timeline equal to the term. The one file that the node writes only catches operators' mistakes.

## Incarnations

Replacing a member while the old process still runs makes four members, and two disjoint pairs. So each start raises the member's incarnation in the meta nodes, and a restart and a replacement are the same case. Replication slots are named by member, term and incarnation. That also stops a standby whose node is paused from reconnecting, by itself, to a later primary whose history it has not checked.

The simulation found one real bug here, in its first 100 schedules. A message gave its sender's index and the roster of known incarnations, and the receiver read the sender's incarnation from the roster. A replaced member that had heard of its successor therefore spoke in its name. Two of the planted bugs first appeared to be found only because of this one. The planted-bug test now requires the same seed to pass without the bug. After that fix, "a member discards the only other copy" took 34,737 schedules to find. Planting it in every message, and adding faults that strike in the middle of a task, brought that to 228.

## Giving up data is a fault too

A member that rewinds or recopies is empty for a while. If it held one of the two copies of a commit, one lost disk then loses that commit. So the primary must confirm that the third member has the log up to the present. Otherwise the copy is made beside the old data. Always copying aside would be simpler, but needs twice the disk and rules out `pg_rewind`.

Likewise a member that cannot start PostgreSQL never reports itself as empty. One full disk shared by two members would otherwise elect the third, however far behind.

## Reading the log, not the statistics views

The usual fence empties `primary_conninfo` and polls until no receiver runs and recovery waits for WAL. From recovery's logic, that first wait can come before it has read what the receiver wrote last; this was reasoned, not reproduced. The node writes a mark into PostgreSQL's log pipe after the reload, and takes the second "waiting for WAL" line after the mark. A fence takes 6 to 9 ms, reading the position included.

The log solves a second problem. A standby takes no connections while its WAL ends inside a transaction that had over 64 subtransactions at the last checkpoint. After a power loss all three members can be in that state, with no primary to write the record that ends it. This was reproduced on 15 and 18. The node then gets the position from the control file after a clean stop, and promotes by signal.

The cost is a dependence on about a dozen log messages, so the log's language and format are fixed. The tests have been run on 15, 16, 17 and 18.

## Rewinding on PostgreSQL 15

In a run of 38 mixed faults, four rewinds failed and fell back to a whole copy. `pg_rewind` 15 takes the target's timeline from its last checkpoint, and the checkpoint that follows a promotion is spread out, so a primary that failed within minutes had none on its own timeline. On 15 a new primary now asks for an immediate checkpoint once it serves. Later versions look at the recovery position too, and are spared that burst of writes.

## Timers

A killed primary costs the rest of its lease, and a silent one the standbys' patience, each plus about 130 ms for promotion, barrier and start. The lease (700 ms) is shorter than the patience (1.1 s), so a stall in between delays answers and elects nobody. A primary that resigns says so, which ends its lease at once: that is why losing PostgreSQL alone is five times cheaper than losing the node. Two members must suspect before a term is taken, since taking one deposes the primary.

To see whether load alone elects anyone, four shards of three, with their gateways and meta nodes, were confined to two cores of an already overloaded machine, and given 1,000 sessions in a closed loop for 40 s. No term was taken.

A paused PostgreSQL is recognised by its process state. A query with a timeout would catch more, a hung disk for one, but would also fire on a machine that is merely busy.

## Paths

PostgreSQL refuses to run as root, its user cannot enter `/root`, and a socket's path is limited to 107 bytes. Opening the parents up, or keeping links in `/tmp`, changes or depends on things outside the node's directory. Instead PostgreSQL inherits the directory as an open file, and knows it only as `/proc/self/fd/3`. That ties shard nodes to Linux.

## Idle cost

With 192 idle members on one machine, a standby's node took 4.0 ms of CPU a second and a primary's 8.5 ms, nearly all of it in waking threads; the 192 PostgreSQL servers together took 0.18 of a core. Slower heartbeats would need a longer lease, and so a longer failover. WAL segments are 4 MB, not 16, because every member starts with several and a promotion copies one.
