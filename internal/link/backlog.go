package link

// ampleBacklog keeps the socket busy, and is little for other streams to wait behind.
const ampleBacklog = 4 << 20

// Flush returns once all that has been sent is with the kernel, or the link is broken. It then has no loans left.
// No Handler may call it.
func (c *Conn) Flush() {
	c.mu.Lock()
	end := c.bulk.added
	c.mu.Unlock()
	for more := true; more; {
		c.writing.Lock()
		more = c.flush() && c.owes(end)
		c.writing.Unlock()
	}
}

// owes reports whether some of the bulk's first bytes are left.
func (c *Conn) owes(end int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bulk.taken < end
}

// Pace is Flush if much is waiting. Credits bound only one stream, so one that sends in bulk calls this after each message.
func (c *Conn) Pace() {
	c.mu.Lock()
	backlog := len(c.unsent) + c.bulk.unsent()
	c.mu.Unlock()
	if backlog > ampleBacklog {
		c.Flush()
	}
}
