// Package replicate makes a primary's log durable: it sends WAL to the standbys'
// ordinary receivers, and says how much of it is on two disks.
//
// PostgreSQL commits locally and waits for no standby, so no such wait can be cut
// short. Whoever could reveal a commit first waits until Durable has passed it.
// A standby pays for each message with a flush, so WAL leaves at once only when
// somebody waits for it, and then only for the standby that answered first.
//
//   - Only WAL that is on the primary's disk is sent, and only once its whole record has been verified and inspected.
//   - An acknowledgement counts only up to what was sent on its connection.
//   - It comes through the Relay of the standby's node, which has first raised its floor. The primary raises its own before it counts it.
//   - A connection counts only under the slot that was last admitted for its member.
//   - A Stream belongs to one term, and reads only that term's history.
//
// The schedule decides, without I/O or a clock. A Stream carries its decisions out.
package replicate
