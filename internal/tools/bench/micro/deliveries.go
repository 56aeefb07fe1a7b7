package micro

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/tools/bench/drive"
	"github.com/sluicedb/sluice/internal/tools/client"
)

// A message's low bits count its sender's messages, and the others name that sender.
const countBits = 40

// deliveries times messages from the statement that sends each to their arrival at one receiver.
// A sender waits for the arrival, so goodput is never more than the receiver keeps up with.
type deliveries struct {
	senders sync.Map // *sender, by the session's index
	// due counts the messages that committed or may have.
	due, arrived atomic.Int64
	// ended is closed when the receiver has stopped, for the reason in err.
	ended chan struct{}
	err   error
}

type sender struct {
	sent    int64
	arrived atomic.Int64 // the last message
	wake    chan struct{}
}

func newDeliveries() *deliveries { return &deliveries{ended: make(chan struct{})} }

func (d *deliveries) newMessage(session int) (*sender, int64) {
	found, ok := d.senders.Load(session)
	if !ok {
		found = &sender{sent: int64(session) << countBits, wake: make(chan struct{}, 1)}
		d.senders.Store(session, found)
	}
	s := found.(*sender)
	s.sent++
	return s, s.sent
}

// arrive takes the receiver's next message.
func (d *deliveries) arrive(message int64) error {
	found, ok := d.senders.Load(int(message >> countBits))
	if !ok {
		return fmt.Errorf("nobody sent message %d", message)
	}
	s := found.(*sender)
	if last := s.arrived.Swap(message); message <= last {
		return fmt.Errorf("message %d came twice, or after its sender's later one", message)
	}
	d.arrived.Add(1)
	select {
	case s.wake <- struct{}{}:
	default:
	}
	return nil
}

func (d *deliveries) await(s *sender, message int64, patience time.Duration) error {
	late := time.After(patience)
	for s.arrived.Load() < message {
		select {
		case <-s.wake:
		case <-d.ended:
			return errors.New("the receiver has stopped")
		case <-late:
			return fmt.Errorf("message %d committed, and had not arrived after %v", message, patience)
		}
	}
	if got := s.arrived.Load(); got != message {
		return fmt.Errorf("message %d arrived in place of %d", got, message)
	}
	return nil
}

// workload starts receive, which must call arrive until its context ends. send commits one message.
func (d *deliveries) workload(ctx context.Context, env *drive.Env, name string,
	send func(*client.Conn, int64) error, receive func(context.Context) error) *drive.Workload {
	// It outlasts the measured time, since the last transactions wait for it.
	receiving, stop := context.WithCancel(ctx)
	go func() {
		defer close(d.ended)
		if err := receive(receiving); receiving.Err() == nil {
			d.err = fmt.Errorf("the receiver stopped: %w", err)
		}
	}()
	next := func(session *drive.Session) (drive.Transaction, error) {
		select {
		case <-d.ended:
			return drive.Transaction{}, errors.Join(ctx.Err(), d.err)
		default:
		}
		s, message := d.newMessage(session.Index)
		return drive.Transaction{
			Statements: 1, Writes: true,
			Run: func(c *client.Conn) error {
				if err := send(c, message); err != nil {
					return err
				}
				return d.await(s, message, session.Timeout)
			},
			Done: func(outcome drive.Outcome) {
				if outcome != drive.Aborted {
					d.due.Add(1)
				}
			},
		}, nil
	}
	check := func(context.Context) error {
		stop()
		if <-d.ended; d.arrived.Load() > d.due.Load() {
			env.Wrong("%d messages arrived, and only %d committed", d.arrived.Load(), d.due.Load())
		}
		return d.err
	}
	return &drive.Workload{Kinds: []drive.Kind{{Name: name}}, MeanStatements: 1, Next: next, Check: check}
}

// alone refuses a shared run, for scenarios whose checks need all transactions in one process.
func alone(env *drive.Env) error {
	if env.Processes > 1 {
		return errors.New("this scenario runs in one process")
	}
	return nil
}
