# Behind PgBouncer, one absent shard stopped all clients

Found by a model trying the [fix for shared ids](pooler-gives-anothers-id.md). No release had this bug, and the mark has since gone with the rest of that guess.

**Cause.** The statement by which the gateway recognized PgBouncer failed if the mark could not commit. The mark goes to any shard, and PgBouncer drops a client whose `SET` fails.

**Fix.** The statement waits a second for the mark, which then goes on trying by itself for ten minutes.

**Cost.** A lookup that comes between the shard's return and the mark still gets an outcome.
