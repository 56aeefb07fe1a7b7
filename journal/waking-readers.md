# How soon can a listener or the feed hear of a commit?

## The problem

Listeners polled every 25 ms and the feed every 100, so a notification took 130 to 240 times PostgreSQL's time, and a change 200 to 450. An idle listener also cost every shard a query 40 times a second.

## Who wakes the reader

| Option | Why not, or why |
| --- | --- |
| The gateway that commits | It would have to tell all other gateways, and may die first. |
| A counter of such commits on each primary | A participant lands after the round that has already read it, and causes an empty one. It needs a counter for each set of tables. |
| **A call that waits for a commit on some tables, later than a timestamp** | Chosen. The reader passes its last snapshot, and the ledger's log already answers that question, so no wake-up is lost between two calls. A primary with no watcher pays one comparison. |

The call returns as the commit begins to land, and not once it is durable. The round then waits for it like any reader, and gets its tick meanwhile. It is only a hint, so it needs no proof of the term. A round each second covers a deposed primary, a split, and a catalog that has not heard of a publication yet.

## How often

Rounds that follow each other at once would cost a busy cluster a query on every shard, without pause. A fixed rate would make every reader wait again. So a round earns a rest that grows with the commits that it found, up to the old pause, and a second of rest may be taken in advance. Lone commits are read at once, a stream costs what it did, and the worst case between them is 4,000 queries a second for each gateway. That band was reasoned, and not measured.

A commit whose statements prove nothing wakes every reader. Such an empty round earns the full pause.

## Each change

Four shards of one, on three cores of a crowded machine, beside one PostgreSQL. Each figure is the best of several turns, in one run, as a multiple of PostgreSQL's time. PostgreSQL's own varied twofold between the runs, so the milliseconds are given too.

| | Before | Woken, and locks' backends reused | Own statements stay prepared, and plain keys need no shard | Aim |
| --- | --- | --- | --- | --- |
| A notification | 128; 31 ms | 81; 9.4 | 34; 5.7 | 10 |
| A change | 203; 108 ms | 38; 12.4 | 37; 12.3 | 25 |
| A session's lock and unlock | 44; 27 ms | 19; 5.2 | 13; 3.3 | 7 |

**All three aims are missed.** A gateway's own statements had no schema version, and so were planned each time. That was most of a round. Their plans are now kept, and those on tables that grow from empty are in functions that forbid sequential scans.

A session's lock counted as stored code, which made its backend private, so that each lock started one. Its statement now only has the backend's locks released. A second request, which dropped the first one's snapshot, had become needless.

## What is left

- A notification is a commit and then a read of all shards on one snapshot. Here the commit alone took a third of the time. Shards with nothing new could answer from the ledger, with no backend.
- A change takes seven trips in a row: the list, four statements on shard 0, the rows, and the consumer's read of the log. The consumer's gateway could keep what it has just written.
- `pg_locks` is a third of a lock's processor time on the shard, since PostgreSQL walks its whole table of locks.
- The feed's highest rate was not measured again.
