// Package proof holds a shard's answers back until it is sure that their primary still led when it was asked. It does no I/O.
//
// A Request carries the latest Beat that the gateway knows, and its primary answers only once a round has shown that
// it led at that beat's Started. Beside the Request, the gateway asks the oracle for another beat. If that has no later Started,
// then no term of any shard has started since, and so nobody else had served the shard when the Request left.
// If it has, or is late, the primary is asked for a round. No clock is trusted. See journal/beat.md.
// A Dated Request's answer is likely to stand without that, so its beat is asked for only if it does not.
package proof

import (
	"errors"
	"sync"
	"time"

	"github.com/sluicedb/sluice/internal/link"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

var errUnproved = errors.New("its primary cannot show that it still leads")

// Link leads to one primary, in one term. It must be comparable.
type Link interface {
	Open(link.Handler) (Port, error)
}

// Port is the sending end of a stream, such as a link.Stream.
type Port interface {
	Send(link.Message)
	SendLast(link.Message)
	Close()
}

// Beats names the first beat that begins after the call, or gives zero if no beat is worth waiting for.
type Beats interface {
	// AskBeat sees to it that the beat begins, and NextBeat does not.
	AskBeat() uint64
	NextBeat() uint64
}

// Keeper has the answers that wait, for a whole gateway. Its methods are safe for concurrent use. It calls nothing under its lock.
type Keeper struct {
	beats Beats
	now   func() time.Duration

	mu sync.Mutex
	// known is the latest beat that the oracle or any shard has told of.
	known timestamp.Beat
	// serial is the gateway's own last beat, and started what that has told. Late is the last that was overdue.
	serial, started, late uint64
	// waiting has the streams whose next message needs a proof. Each has a window of rows at most.
	waiting []*Stream
	rounds  map[Link]*round
}

// NewKeeper takes the time only for Stream.Waited.
func NewKeeper(beats Beats, now func() time.Duration) *Keeper {
	return &Keeper{beats: beats, now: now, rounds: map[Link]*round{}}
}

// claim is what would prove a Request's answers: a beat from serial on with no later start. The zero value needs nothing.
type claim struct{ serial, started uint64 }

// Beaten says that all beats up to serial have come back.
func (k *Keeper) Beaten(serial uint64, b timestamp.Beat) {
	k.mu.Lock()
	k.known.Raise(b)
	k.serial, k.started = max(k.serial, serial), max(k.started, b.Started)
	k.review()
}

// Late says that a beat is overdue. Until it comes, primaries prove their own answers.
func (k *Keeper) Late(serial uint64) {
	k.mu.Lock()
	k.late = max(k.late, serial)
	k.review()
}

// proves and the methods below need k.mu.
func (k *Keeper) proves(c claim) bool {
	return c.serial == 0 || k.serial >= c.serial && k.started <= c.started
}

func (k *Keeper) oracleIsLate() bool { return k.late > k.serial }

// needsRound reports whether it is no use for s to wait for a beat.
func (k *Keeper) needsRound(s *Stream) bool {
	return s.round == nil && (k.oracleIsLate() || k.started > s.claim.started)
}

// review lets the streams go on that can, and asks for the rounds that others need. It gives up k.mu.
func (k *Keeper) review() {
	var room [32]*Stream
	ready, waiting := room[:0], k.waiting[:0]
	var begun []*round
	for _, s := range k.waiting {
		if k.proves(s.claim) {
			s.claim, s.round = claim{}, nil
			ready = append(ready, s)
			continue
		}
		waiting = append(waiting, s)
		if !k.needsRound(s) {
			continue
		}
		r := k.rounds[s.link]
		if r == nil {
			r = &round{keeper: k, link: s.link, term: s.term}
			k.rounds[s.link], begun = r, append(begun, r)
		}
		if !r.sent {
			s.round = r
		}
	}
	clear(k.waiting[len(waiting):])
	k.waiting = waiting
	for _, r := range begun {
		r.sent = true
	}
	k.mu.Unlock()
	for _, r := range begun {
		r.send()
	}
	for _, s := range ready {
		s.drain()
	}
}

// round is an empty Request that awaits no beat, which its primary answers after a confirming round. It stands
// for all the answers that were waiting on its link when it left. A link has one at a time.
type round struct {
	keeper *Keeper
	link   Link
	term   uint64
	sent   bool
}

func (r *round) send() {
	port, err := r.link.Open(r)
	if err != nil {
		r.end(err)
		return
	}
	port.Send(&shardwire.Request{Term: r.term, Then: shardwire.Release})
}

// Receive implements link.Handler.
func (r *round) Receive(kind link.Kind, payload []byte) {
	var done shardwire.Done
	if kind == shardwire.KindDone && done.Decode(payload) == nil && done.Failure == shardwire.None {
		r.end(nil)
	}
}

// Closed implements link.Handler.
func (r *round) Closed(error) { r.end(errUnproved) }

func (r *round) end(err error) {
	k := r.keeper
	k.mu.Lock()
	if k.rounds[r.link] == r {
		delete(k.rounds, r.link)
	}
	for _, s := range k.waiting {
		if s.round != r {
			continue
		}
		if s.claim = (claim{}); err != nil {
			s.fail(err)
		}
	}
	k.review()
}
