# A cascade deleted rows that another key protects

Found by a model checking the promises.

**How it showed.** An order had `RESTRICT` to its seller and a younger `CASCADE` to its buyer. Deleting a user who was both removed the order. PostgreSQL gives 23503, and does so for `NO ACTION` too.

**Cause.** The gateway ran all of a round's actions before any check. PostgreSQL has one queue: rows in turn, each row's keys by age, and what they set off at the end.

**Fix.** `globalkey/agenda.go` keeps that queue. A check that passes is done at once, and only the others wait for their place. Notes are taken after each action, so that their place is known. That of a cascade within a shard follows from the catalog. If such a cascade could remove a protected row first, PostgreSQL's own check of the deletion stays on for the shard's own children.

**Rejected.** A first fix ordered only `RESTRICT`, and took each protected row's parent for the first. That refuses deletions which PostgreSQL accepts. Leaving all keys of such a table to the gateway would be exact, but brings them the refusals of keys across shards.

That left the [children on other shards](restrict-yields-to-other-parents-cascade.md), and [longer ways to them](cascade-overtakes-check.md).

**Cost.** A round trip for each further action of a statement, and up to 32 turns between checks and actions.

**Tests.** `crossing_restrict.sql`, `crossing_queue.sql` and `TestWebsOfKeys`.
