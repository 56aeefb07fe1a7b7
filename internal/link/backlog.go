package link

// ampleBacklog keeps the socket busy, and is little for other streams to wait behind.
const ampleBacklog = 4 << 20

// Flush returns once all that has been sent is with the kernel, or the link is broken. It then has no loans left.
// No Handler may call it.
func (c *Conn) Flush() {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.flush()
}

// Pace is Flush if much is waiting. Credits bound only one stream, so one that sends in bulk calls this after each message.
func (c *Conn) Pace() {
	c.mu.Lock()
	backlog := len(c.unsent) + c.lent
	c.mu.Unlock()
	if backlog > ampleBacklog {
		c.Flush()
	}
}
