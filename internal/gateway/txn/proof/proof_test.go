package proof

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// primary is a Link. It keeps the handler of each stream, by which a test answers.
type primary struct {
	streams []link.Handler
}

func (p *primary) Open(h link.Handler) (Port, error) {
	p.streams = append(p.streams, h)
	return nowhere{}, nil
}

type nowhere struct{}

func (nowhere) Send(link.Message)     {}
func (nowhere) SendLast(link.Message) {}
func (nowhere) Close()                {}

func answer(h link.Handler, messages ...link.Message) {
	for _, m := range messages {
		payload := m.Append(nil)
		h.Receive(m.Kind(), payload)
		clear(payload) // as a link reuses its buffer
	}
}

// user notes what it is passed.
type user struct {
	port    Stream
	request shardwire.Request
	got     []string
}

func (u *user) Receive(kind link.Kind, payload []byte) {
	if kind == shardwire.KindDone {
		payload = []byte("done")
	}
	u.got = append(u.got, string(payload))
}

func (u *user) Closed(err error) { u.got = append(u.got, fmt.Sprint("closed: ", err)) }

func (u *user) want(t *testing.T, want ...string) {
	t.Helper()
	if !slices.Equal(u.got, want) {
		t.Errorf("got %q, want %q", u.got, want)
	}
}

type beats func() uint64

func (b beats) AskBeat() uint64  { return b() }
func (b beats) NextBeat() uint64 { return b() }

// rig has had beat 1, which told of a start at 10. Beat 2 is next.
type rig struct {
	*Keeper
	primary
}

func newRig() *rig {
	r := &rig{Keeper: NewKeeper(beats(func() uint64 { return 2 }), func() time.Duration { return 0 })}
	r.Beaten(1, timestamp.Beat{Tick: 20, Started: 10})
	return r
}

func (r *rig) ask(answers ...link.Message) *user {
	u := new(user)
	_ = u.port.Open(r.Keeper, &r.primary, u)
	u.port.Send(&u.request)
	answer(&u.port, answers...)
	return u
}

func TestAnswersWaitForTheNextBeatInOrder(t *testing.T) {
	r := newRig()
	u, standing := r.ask(shardwire.Rows("rows"), &shardwire.Done{Stands: true}), r.ask(&shardwire.Done{Stands: true})
	u.port.Closed(nil)
	u.want(t)
	standing.want(t, "done")
	r.Beaten(2, timestamp.Beat{Tick: 30, Started: 10})
	u.want(t, "rows", "done", "closed: <nil>")
	if !u.request.AwaitsBeat || u.request.Beat.Tick != 20 || len(r.streams) != 2 {
		t.Errorf("%d streams were opened, for %+v", len(r.streams), u.request)
	}
}

func TestWaitingAnswersShareARound(t *testing.T) {
	for name, trouble := range map[string]func(*rig){
		"a term has started": func(r *rig) { r.Beaten(2, timestamp.Beat{Tick: 30, Started: 25}) },
		"the oracle is late": func(r *rig) { r.Late(2) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig()
			first, second, slow := r.ask(&shardwire.Done{}), r.ask(&shardwire.Done{}), r.ask()
			trouble(r)
			answer(&slow.port, shardwire.Rows("rows"))
			first.want(t)
			if len(r.streams) != 4 {
				t.Fatalf("%d streams", len(r.streams))
			}
			answer(r.streams[3], &shardwire.Done{})
			r.streams[3].Closed(nil)
			first.want(t, "done")
			second.want(t, "done")
			slow.want(t)

			answer(r.streams[4], &shardwire.Done{Failure: shardwire.NotPrimary})
			r.streams[4].Closed(nil)
			answer(&slow.port, &shardwire.Done{Stands: true})
			slow.want(t, "closed: "+errUnproved.Error())
		})
	}
}

func TestPrimariesProveTheirOwnAnswersWhileTheOracleIsLate(t *testing.T) {
	r := newRig()
	r.Late(2)
	u := r.ask(&shardwire.Done{})
	u.want(t, "done")
	r.Beaten(2, timestamp.Beat{Tick: 30, Started: 10})
	if next := r.ask(); u.request.AwaitsBeat || !next.request.AwaitsBeat {
		t.Errorf("%v and then %v", u.request.AwaitsBeat, next.request.AwaitsBeat)
	}
}

// counter sends its next Request from its handler, as an attempt does, and tells the link when it has.
type counter struct {
	port  Stream
	rows  int
	asked chan struct{}
}

func (c *counter) Closed(error) {}

func (c *counter) Receive(kind link.Kind, _ []byte) {
	if kind == shardwire.KindRows {
		c.rows++
		return
	}
	c.port.Send(new(shardwire.Request))
	c.asked <- struct{}{}
}

func TestLinksAndBeatsRunSideBySide(t *testing.T) {
	const requests = 500
	var begun atomic.Uint64
	k := NewKeeper(beats(func() uint64 { return begun.Load() + 1 }), func() time.Duration { return 0 })
	var links sync.WaitGroup
	var running atomic.Int64
	for range 4 {
		running.Add(1)
		links.Go(func() {
			defer running.Add(-1)
			c := &counter{asked: make(chan struct{}, 1)}
			_ = c.port.Open(k, new(primary), c)
			for range requests {
				answer(&c.port, shardwire.Rows("rows"), &shardwire.Done{})
				<-c.asked
			}
			if c.rows != requests {
				t.Errorf("%d rows", c.rows)
			}
		})
	}
	for ; running.Load() > 0; time.Sleep(time.Microsecond) {
		k.Beaten(begun.Add(1), timestamp.Beat{})
	}
	links.Wait()
}
