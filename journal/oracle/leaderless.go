package main

import (
	"context"
	"encoding/binary"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/secret"
)

// The leaderless design. Each node has a clock that only rises. A value is a
// valid tick if a majority's clocks have reached it, and it is no lower than
// the readings of some majority. The median of three readings is both. With
// only two, the higher is valid once the lower node has been raised to it.
//
// This prototype stores nothing, so it does not survive restarts. That flatters it.

// message raises a node's clock to value, or answers with a reading.
type message struct{ round, value uint64 }

func (message) Kind() link.Kind { return 70 }

func (m message) Append(b []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, m.round), m.value)
}

type handler func(message)

func (h handler) Receive(_ link.Kind, b []byte) {
	h(message{binary.BigEndian.Uint64(b), binary.BigEndian.Uint64(b[8:])})
}

func (handler) Closed(error) {}

func serveRegister(addr string, key secret.Secret) {
	var mu sync.Mutex
	var last uint64
	began, mux := time.Now(), link.NewMux()
	mux.Handle(message{}.Kind(), func(s *link.Stream) link.Handler {
		return handler(func(m message) {
			mu.Lock()
			defer mu.Unlock()
			last = max(last+1, m.value, uint64(time.Since(began).Microseconds()))
			s.Send(message{m.round, last})
		})
	})
	check(link.Serve(context.Background(), must(net.Listen("tcp", addr)), key, mux))
}

// thirdPatience is how long a caller waits for the third reading before it makes do with two.
const thirdPatience = 2 * time.Millisecond

type reading struct {
	message
	node int
}

// registerClient serves one caller.
type registerClient struct {
	streams  []*link.Stream
	readings chan reading
	round    uint64
	degraded bool // the third node missed the last round
	timer    *time.Timer
}

func dialRegister(addrs []string, key secret.Secret) *registerClient {
	c := &registerClient{readings: make(chan reading, 1024), timer: time.NewTimer(time.Hour)}
	for node, addr := range addrs {
		conn := must(link.Dial(context.Background(), addr, key))
		c.streams = append(c.streams, must(conn.Open(handler(func(m message) { c.readings <- reading{m, node} }))))
	}
	return c
}

func (c *registerClient) tick() uint64 {
	c.round++
	for _, s := range c.streams {
		s.Send(message{round: c.round})
	}
	got := []reading{c.next(nil), c.next(nil)}
	if !c.degraded {
		c.timer.Reset(thirdPatience)
		if third := c.next(c.timer.C); third.round != 0 {
			got = append(got, third)
		}
		c.timer.Stop()
	}
	slices.SortFunc(got, func(a, b reading) int { return int(int64(a.value - b.value)) })
	if c.degraded = len(got) < 3; c.degraded {
		c.round++
		for node, s := range c.streams {
			if node != got[1].node {
				s.Send(message{c.round, got[1].value})
			}
		}
		c.next(nil)
		c.degraded = c.round%1000 > 1 // now and then, wait for the third again
	}
	return got[1].value
}

func (c *registerClient) next(limit <-chan time.Time) reading {
	for {
		select {
		case r := <-c.readings:
			if r.round == c.round {
				return r
			}
		case <-limit:
			return reading{}
		}
	}
}
