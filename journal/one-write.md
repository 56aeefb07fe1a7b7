# One write for each shard

How do writes in `WITH` share tables with the rest of their statement, across shards?

## The problem

Each write in `WITH` was a step, and so a command of its own on its shards. A later step saw its rows, and its triggers and foreign keys fired at once. The planner therefore proved that nobody could tell, and refused the rest. That refused the statements with which River and pg-boss finish, fail and expire jobs.

## Options

| Option | Verdict |
| --- | --- |
| More proofs, such as that two updates meet different rows | River's two parts meet the same rows, and rely on the second not seeing the first. |
| Run later steps as calls from within the first | Triggers would wait, but each call is a new command. A row would be updated twice. |
| Compute all rows first, and write them by primary key | It needs a key and the right to read it, and `RETURNING` cannot show what triggers did. |
| **One SQL statement for each shard, which stops between its steps** | Chosen. PostgreSQL gives one command id and one queue of triggers. |

Only the last was built.

## How it fits what was there

The planner makes its steps as before. Their texts then become `WITH` queries, with each gathered input read from the exchange before it. A `CASE` in the main query pulls the exchanges in order, so nothing is put into a step's own text, and a step that needs no row still runs in its turn.

An exchange is a cue of [calling back](calling-back.md), so the shard's core sees only an open transaction. The node turns its rows into ordinary ones. In the gateway `exchanges` stands in for the transaction. Dealing, copies, upserts on global keys and the order of `RETURNING` therefore did not change.

The client's rows are gathered too, and a last step that uses no table gives them their types and formats. That costs a round trip. Sending them as the statement's own rows would have needed a second kind of last step for each ending, and the writes that come after the main query would have had no place.

| Question | Answer |
| --- | --- |
| When does a shard begin? | At `READ COMMITTED`, all that need the snapshot begin together, so no commit is held back between steps. One that gets only inserts begins when rows come. |
| In which order? | PostgreSQL's: what the main query names, the main query, and then the other writes from last to first. The order of the text would be wrong for `WITH d AS (DELETE ...) INSERT ... ON CONFLICT DO NOTHING`, where PostgreSQL inserts first. |
| What differs? | PostgreSQL hands rows on one at a time, and here each part runs whole. Its manual calls that order unpredictable. |
| Why keep plain steps? | They spill to disk, and need no call. They are used where the proof holds, as for moving rows to an archive. |

## MERGE

A `MERGE` that matches off the shard key needs no exchange, since it has one write. A first step joins the source with the target. Each source row is then dealt to every shard that has a match, or else to the shard of the key that it would insert, and there PostgreSQL runs the client's own clauses. That key is computed once, and only for rows that will be inserted, so a `serial` skips no number.

Sending all rows to all shards would have needed the insert's clauses taken out into a second write, whose triggers would then fire apart.

## What is refused

- A row that changes shards arrives only after the statement, so another write could miss it.
- The copies of a reference table are compared after their step, which is before its triggers.
- `MERGE` cannot be a `WITH` query before PostgreSQL 17.

## What it found

Asking what a paused statement misses showed [a lost update](bugs/moved-row-is-passed-over-after-a-call.md) that calls already had.
