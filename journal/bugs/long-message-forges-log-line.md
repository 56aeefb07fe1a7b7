# A client's long message passed for a line of the postmaster

Found by a model testing rights.

**How it showed.** Three sessions logged 800 kB each at once, and the node took parts of their text for the postmaster's. The node learns PostgreSQL's state and damage from that log.

**Cause.** All processes wrote to one pipe, where writes of over 4 KiB interleave. So a line could begin in the middle of a client's text, with a prefix of the client's choice.

**Fix.** PostgreSQL's standard error is now a `SOCK_SEQPACKET` socket. It writes each entry with one call, the socket keeps that whole, and within an entry it indents what follows a line break. The logging collector would also keep entries whole, but it is one more process, it writes to a file, and the node's own marks would no longer be in order with the entries.

**Cost.** The kernel refuses an entry of over 128 KiB, which is then lost. Only a client's text makes one so long.

**Test.** `TestLongMessagesOfClientsPassForNobodyElses` in `internal/shard/postgres`. Before the fix, clients made the node believe that replay had paused.
