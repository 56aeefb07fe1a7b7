package beat

import (
	"slices"
	"strings"
	"time"
)

const (
	// maxOpen beats are under way at once, so that on a slow network a request waits little for the next.
	maxOpen = 16
	// minSpacing parts them where a trip is short. There the next mostly leaves when the last has come back.
	minSpacing = 500 * time.Microsecond
	// A beat that is patience later than usual goes to every node, and again after each retry.
	patience = 5 * time.Millisecond
	retry    = 100 * time.Millisecond
	// lateAfter, and a few trips, is how long answers wait for a beat before their shards are asked.
	lateAfter = 20 * time.Millisecond
	// raceEvery is how often a beat goes to every node at once, to find the nearest witnesses.
	raceEvery = 1024
)

// Asker is a client's side of its beats, which it numbers from 1. The zero value has had none.
// Its caller calls Poll after Want and Hear, and when the Deadline has passed.
type Asker struct {
	wanted, begun, confirmed uint64
	// starting is the last beat at which a term starts.
	starting uint64
	// begunAt has the times of the open beats and of the last, by serial.
	begunAt [maxOpen]time.Duration
	// trip is about the least time that a beat has taken lately.
	trip time.Duration
	// retryAt is set once the open beats have gone to every node, and late once that has not helped.
	retryAt time.Duration
	late    bool

	// holder is the last answer of the highest epoch, and latest what that was when a beat was last confirmed.
	holder, latest Answer
	// answers has each node's last, in the order of their coming.
	answers []Answer
	// quorum names the nodes that confirmed the last beat, the holder first.
	quorum []string
}

// Move is what an Asker has to do.
type Move struct {
	// Question, unless its Serial is zero, goes to the Quorum, or to Everyone.
	Question Question
	Everyone bool
	// Late, unless zero, is a beat that nobody should wait for who can do without it.
	Late uint64
}

// Want returns the first beat that begins after the call. With starts, a term may start at its tick.
func (a *Asker) Want(starts bool) uint64 {
	a.wanted = a.begun + 1
	if starts {
		a.starting = a.wanted
	}
	return a.wanted
}

// Next returns the same, and leaves it to others whether that begins.
func (a *Asker) Next() uint64 { return a.begun + 1 }

// Confirmed returns the last beat that has had enough answers. It stands for all earlier ones.
func (a *Asker) Confirmed() uint64 { return a.confirmed }

// Latest returns the holder's answer to that beat, or to a later one.
func (a *Asker) Latest() *Answer { return &a.latest }

// Quorum names the nodes that are likely to confirm the next beat soonest.
func (a *Asker) Quorum() []string { return a.quorum }

func (a *Asker) open() bool { return a.begun > a.confirmed }

// Poll returns what is due. Gap is the least time between two beats.
func (a *Asker) Poll(now, gap time.Duration) (m Move) {
	asks := false
	if at, wanted := a.beginsAt(gap); wanted && now >= at {
		a.begun++
		a.begunAt[a.begun%maxOpen] = now
		asks, m.Everyone = true, a.quorum == nil || a.retryAt != 0 || a.begun%raceEvery == 0
	}
	if a.open() && now >= a.widensAt() {
		asks, m.Everyone, a.retryAt = true, true, now+retry
	}
	if a.open() && !a.late && now >= a.lateAt() {
		a.late, m.Late = true, a.confirmed+1
	}
	if asks {
		m.Question = Question{Serial: a.begun, Starts: a.starting > a.confirmed}
	}
	return m
}

// Deadline returns when Poll is next due, if it is.
func (a *Asker) Deadline(gap time.Duration) (at time.Duration, due bool) {
	at, due = a.beginsAt(gap)
	if !a.open() {
		return at, due
	}
	if answerComesFirst := a.trip < minSpacing; !due || answerComesFirst {
		at = a.widensAt()
	}
	if !a.late {
		at = min(at, a.lateAt())
	}
	return min(at, a.widensAt()), true
}

func (a *Asker) beginsAt(gap time.Duration) (at time.Duration, wanted bool) {
	gap = max(gap, a.latest.Gap)
	if a.open() {
		gap = max(gap, a.trip/maxOpen, minSpacing)
	}
	return a.begunAt[a.begun%maxOpen] + gap, a.wanted > a.begun && a.begun-a.confirmed < maxOpen
}

func (a *Asker) oldest() time.Duration { return a.begunAt[(a.confirmed+1)%maxOpen] }

func (a *Asker) widensAt() time.Duration { return max(a.oldest()+a.trip*3/2+patience, a.retryAt) }

func (a *Asker) lateAt() time.Duration { return a.oldest() + 3*a.trip + lateAfter }

// Hear takes an answer, and reports whether that has confirmed a beat.
func (a *Asker) Hear(now time.Duration, answer *Answer) bool {
	if answer.Serial > a.begun {
		return false
	}
	// Meta nodes that have lost their records can reach a higher epoch with lower ticks.
	if h := &a.holder; answer.Beat.Tick > h.Beat.Tick && (answer.Epoch > h.Epoch || answer.Epoch == h.Epoch && answer.Serial >= h.Serial) {
		*h = *answer
	}
	a.answers = append(slices.DeleteFunc(a.answers, func(old Answer) bool { return old.Node == answer.Node }), *answer)
	for serial := a.holder.Serial; serial > a.confirmed; serial-- {
		if a.upheld(serial) {
			a.confirm(now, serial)
			return true
		}
	}
	return false
}

// upheld reports whether a majority of the holder's members has upheld it after a beat began. If so they become the quorum.
func (a *Asker) upheld(serial uint64) bool {
	h := &a.holder
	var room [4]string
	quorum, needed := append(room[:0], h.Node), (strings.Count(h.Members, ",")+1)/2+1
	for i := range a.answers {
		w := &a.answers[i]
		if len(quorum) < needed && w.Node != h.Node && w.Serial >= serial && w.upholds(h.Epoch) && h.lists(w.Node) {
			quorum = append(quorum, w.Node)
		}
	}
	if len(quorum) < needed || !h.lists(h.Node) {
		return false
	}
	a.quorum = append(a.quorum[:0], quorum...)
	return true
}

func (a *Asker) confirm(now time.Duration, serial uint64) {
	// It rises slowly, so that an outage does not pass for distance.
	a.trip = min(now-a.begunAt[serial%maxOpen], a.trip+a.trip/4+time.Millisecond/4)
	a.confirmed, a.latest = serial, a.holder
	a.retryAt, a.late = 0, false
}
