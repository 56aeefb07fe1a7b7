package link

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
)

const (
	kindCall Kind = 1
	kindText Kind = 2
	// kindPiece has a part of another frame.
	kindPiece Kind = 3
)

// Mux says what a listening node does with new streams. It must be complete before Serve.
type Mux struct {
	// Name is what a Named address must call this node.
	Name string
	// Relays, if set, reports whether a link may pass through this node to addr.
	Relays func(addr string) bool

	streams [256]func(*Stream) Handler
	calls   map[string]func(context.Context, json.RawMessage) (any, error)
}

// NewMux returns a Mux that answers nothing yet.
func NewMux() *Mux {
	m := &Mux{calls: map[string]func(context.Context, json.RawMessage) (any, error){}}
	m.Handle(kindCall, func(s *Stream) Handler { return &callee{mux: m, stream: s, cancel: func() {}} })
	return m
}

// Handle has accept, which must not block, take the streams whose first message is of the given kind.
func (m *Mux) Handle(first Kind, accept func(*Stream) Handler) { m.streams[first] = accept }

// HandleCall answers Calls of method, each on its own goroutine. The context ends when the caller gives up.
func HandleCall[Request, Response any](m *Mux, method string, f func(context.Context, Request) (Response, error)) {
	m.calls[method] = func(ctx context.Context, body json.RawMessage) (any, error) {
		var request Request
		if err := json.Unmarshal(body, &request); err != nil {
			return nil, err
		}
		return f(ctx, request)
	}
}

// Call sends request as JSON and decodes the answer into response. It is for
// messages off the statement path.
func (c *Conn) Call(ctx context.Context, method string, request, response any) error {
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	answers := make(caller, 2)
	s, err := c.Open(answers)
	if err != nil {
		return err
	}
	defer s.Close()
	s.Send(envelope{Method: method, Body: body})
	select {
	case <-ctx.Done():
		return ctx.Err()
	case a := <-answers:
		if a.err != nil {
			return fmt.Errorf("%s: %w", method, a.err)
		}
		return json.Unmarshal(a.body, response)
	}
}

type envelope struct {
	Method string          `json:"method,omitempty"`
	Body   json.RawMessage `json:"body,omitempty"`
	Error  string          `json:"error,omitempty"`
}

func (envelope) Kind() Kind { return kindCall }

func (e envelope) Append(b []byte) []byte {
	text, _ := json.Marshal(e) // Body came from Marshal, and the rest are strings
	return append(b, text...)
}

type answer struct {
	body []byte
	err  error
}

type caller chan answer

func (c caller) Receive(_ Kind, payload []byte) {
	var e envelope
	err := json.Unmarshal(payload, &e)
	if e.Error != "" {
		err = errors.New(e.Error)
	}
	c.offer(answer{e.Body, err})
}

func (c caller) Closed(err error) {
	if err == nil {
		err = errors.New("no answer")
	}
	c.offer(answer{err: err})
}

func (c caller) offer(a answer) {
	select {
	case c <- a:
	default:
	}
}

type callee struct {
	mux    *Mux
	stream *Stream
	cancel context.CancelFunc
}

func (c *callee) Receive(_ Kind, payload []byte) {
	ctx, cancel := context.WithCancel(context.Background())
	c.cancel = cancel
	go func(payload []byte) {
		defer cancel()
		body, err := c.answer(ctx, payload)
		if err != nil {
			c.stream.SendLast(envelope{Error: err.Error()})
			return
		}
		c.stream.SendLast(envelope{Body: body})
	}(bytes.Clone(payload))
}

func (c *callee) answer(ctx context.Context, payload []byte) ([]byte, error) {
	var e envelope
	if err := json.Unmarshal(payload, &e); err != nil {
		return nil, err
	}
	f := c.mux.calls[e.Method]
	if f == nil {
		return nil, errors.New("unknown method")
	}
	response, err := f(ctx, e.Body)
	if err != nil {
		return nil, err
	}
	return json.Marshal(response)
}

func (c *callee) Closed(error) { c.cancel() }
