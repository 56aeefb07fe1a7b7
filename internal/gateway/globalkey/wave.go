package globalkey

import (
	"errors"
	"iter"
	"slices"

	"github.com/sluicedb/sluice/internal/gateway/txn"
)

// errOvertaken ends a chore once an earlier one has failed.
var errOvertaken = errors.New("an earlier check has failed")

// chore is a piece of a Checker's work that runs until it has to ask the shards, and goes on when they have answered.
type chore struct {
	next func() ([]txn.Statement, bool)
	stop func()
	// asked is nil once it has ended.
	asked   []txn.Statement
	answers [][]byte
	err     error
	yield   func([]txn.Statement) bool
}

// together does some work that could be done in its order, with the outcome of that. But what can be
// asked at once goes to the shards together, so that a row's keys take the round trips of one.
func (c *Checker) together(work []func() error) error {
	if len(work) == 1 {
		return work[0]()
	}
	send := c.Run
	var current *chore
	c.Run = func(parts []txn.Statement) ([][]byte, error) { return current.ask(parts) }
	var chores []*chore
	defer func() {
		for _, current = range chores {
			current.stop()
		}
		c.Run = send
	}()
	for _, do := range work {
		current = begin(do)
		chores = append(chores, current)
		current.asked, _ = current.next()
	}
	for left := chores; len(left) > 0; {
		if left[0].asked == nil {
			if left[0].err != nil {
				return left[0].err
			}
			left = left[1:]
			continue
		}
		wave, parts := nextWave(left)
		answers, err := send(parts)
		for _, current = range wave {
			if current.err = err; err == nil {
				current.answers, answers = answers[:len(current.asked)], answers[len(current.asked):]
			}
			current.asked, _ = current.next()
		}
	}
	return nil
}

func begin(do func() error) *chore {
	ch := new(chore)
	ch.next, ch.stop = iter.Pull(func(yield func([]txn.Statement) bool) {
		ch.yield = yield
		ch.err = do()
	})
	return ch
}

func (ch *chore) ask(parts []txn.Statement) ([][]byte, error) {
	if len(parts) == 0 {
		return nil, nil
	}
	if !ch.yield(parts) {
		return nil, errOvertaken
	}
	return ch.answers, ch.err
}

// nextWave returns the first chore, and those that can go with it: all that need no snapshot, or else all that only read.
// Any other must see what the locks before it have waited for, and so goes alone. Nothing is asked past a chore that has failed.
func nextWave(left []*chore) (wave []*chore, parts []txn.Statement) {
	kind := func(ch *chore) (blind, reads bool) {
		return !slices.ContainsFunc(ch.asked, func(s txn.Statement) bool { return !s.Blind() }),
			!slices.ContainsFunc(ch.asked, func(s txn.Statement) bool { return s.Changes() })
	}
	allBlind, allRead := kind(left[0])
	for i, ch := range left {
		if ch.asked == nil && ch.err != nil {
			break
		}
		if blind, reads := kind(ch); ch.asked != nil && (i == 0 || allBlind && blind || !allBlind && !blind && allRead && reads) {
			wave, parts = append(wave, ch), append(parts, ch.asked...)
		}
	}
	return wave, parts
}
