package link

// Kind tells messages apart. Zero is no message, and 1 to 3 are the link's own. The shard
// protocol uses 16 to 63, the oracle 64 to 79, elections 80 to 95, sequences 96 to 111, confirmations 112, and stashed files 120 to 127.
type Kind byte

// Message is something that a stream can carry.
type Message interface {
	Kind() Kind
	// Append appends the encoded message. It runs under the link's lock.
	Append(b []byte) []byte
}

// Handler receives one stream's messages, in order, on the link's reading goroutine.
type Handler interface {
	// Receive must not block, and must copy what it keeps of payload unless IsOwn.
	Receive(kind Kind, payload []byte)
	// Closed comes last: with nil if the peer ended the stream, else with an
	// ErrBroken. It need not come once this side has ended the stream.
	Closed(err error)
}

// IsOwn reports whether a payload is so large that it came in memory of its own, which its Handler may keep.
func IsOwn(payload []byte) bool { return len(payload) > keptBuffer }

// Stream is an ordered exchange of messages that either side may end.
// Its methods are safe for concurrent use, and do nothing once it has ended.
type Stream struct {
	conn    *Conn
	handler Handler
	id      uint32
	known   bool // the peer has been told of the stream
	ended   bool
	// parcels counts its frames among the bulk.
	parcels int
}

// Open starts a stream, which the peer learns of with its first message.
// If the link is already broken, nothing can have been sent.
func (c *Conn) Open(h Handler) (*Stream, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err != nil {
		return nil, c.err
	}
	for c.lastID += 2; c.lastID == 0 || c.streams[c.lastID] != nil; {
		c.lastID += 2
	}
	s := &Stream{conn: c, handler: h, id: c.lastID}
	c.streams[s.id] = s
	return s, nil
}

// Conn returns the link that carries s.
func (s *Stream) Conn() *Conn { return s.conn }

// Send queues m. The caller may reuse m as soon as Send returns, but for what m lends (see Texts.Lend).
func (s *Stream) Send(m Message) { s.send(m, 0) }

// SendLast queues m and ends the stream.
func (s *Stream) SendLast(m Message) { s.send(m, flagLast) }

// Close ends the stream.
func (s *Stream) Close() { s.send(nil, flagLast) }

func (s *Stream) send(m Message, flags byte) {
	c := s.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.ended {
		return
	}
	if flags&flagLast != 0 {
		s.ended = true
		delete(c.streams, s.id)
	}
	if !s.known {
		if m == nil {
			return
		}
		s.known = true
		flags |= flagFirst
	}
	c.appendFrame(s, flags, m)
}

func (c *Conn) deliver(id uint32, kind Kind, flags byte, payload []byte) {
	first, last := flags&flagFirst != 0, flags&flagLast != 0
	c.mu.Lock()
	s, mux := c.streams[id], c.mux
	switch {
	case id == 0 && first: // a ping
		c.appendFrame(nil, 0, nil)
	case s == nil && first:
		s = &Stream{conn: c, id: id, known: true}
		c.streams[id] = s
	}
	if s != nil && last {
		s.ended = true
		delete(c.streams, id)
	}
	c.mu.Unlock()
	if s == nil {
		return
	}
	if s.handler == nil {
		if mux == nil || mux.streams[kind] == nil {
			s.Close()
			return
		}
		s.handler = mux.streams[kind](s)
	}
	if kind != 0 {
		s.handler.Receive(kind, payload)
	}
	if last {
		s.handler.Closed(nil)
	}
}
