// Package election decides which member of a shard is its primary, and what
// the others must do to follow it.
//
// A Member is a deterministic state machine. It reads no clock and does no I/O:
// its caller passes in each Event with the time, one at a time, and carries out
// what it asks of its Env. Members do not send each other requests. Each sends
// its whole State, again and again, so a lost, late or repeated message needs
// no handling of its own. Timers only decide when to try; these rules keep it safe:
//
//   - The meta nodes give each term to one candidate, which appoints one
//     winner, which leads once. Its timeline is the term.
//   - A member that knows of a term has promised it: it takes no WAL from, and
//     grants no lease to, any earlier primary. A member starts from the meta
//     nodes' term, so no disk has to remember a promise.
//   - A member reports its position only when its PostgreSQL is a standby that
//     receives nothing and has replayed everything, and the lease that it last
//     granted is over, or its holder is Gone.
//   - The winner has the highest position among two trusted members, or among
//     all. Its disk may be an old one, so a member is trusted only while that
//     reaches its floor, and without a floor only once it has caught up.
//   - All means all but the damaged. If two disks show themselves bad, or the winner would lack
//     what a bad one has shared, only the operator can have it appointed.
//   - A member leads from no less than it has reported.
//   - A member follows only from a position on the leader's history, and through
//     a replication slot made for this term and this incarnation.
//   - A member discards its data only once two others hold all that it may have acknowledged.
//   - The leader answers clients only under a standby's lease, and once a standby
//     has upheld a Claim that it made after the request came.
package election
