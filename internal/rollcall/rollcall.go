// Package rollcall lets a node put a question to all gateways. Gateways listen for no
// links, so each keeps a call open to a Board on shard 0's primary, which hands it the questions.
package rollcall

import (
	"context"
	"encoding/json"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/sluicedb/sluice/internal/link"
)

const (
	// MethodAttend takes an Attendance, and returns the next Question.
	MethodAttend = "rollcall.attend"
	// MethodAsk takes a question's text, and returns the gateways' answers.
	MethodAsk = "rollcall.ask"

	// hold is how long an Attendance waits for a question.
	hold = 5 * time.Second
	// patience is how long a question waits for a gateway.
	patience = 2 * time.Second
)

// Question has a Round of zero if there is none.
type Question struct {
	Round uint64
	Text  string
}

// Attendance has a gateway's answer to the last question that it got, if it got one.
type Attendance struct {
	Gateway uint64
	Round   uint64
	Answer  json.RawMessage
}

// Board passes on one question at a time.
type Board struct {
	asking *semaphore.Weighted

	mu       sync.Mutex
	question Question
	answers  map[uint64]json.RawMessage
	// due has the time by which each gateway will call again, if it lives.
	due map[uint64]time.Time
	// changed is closed and replaced at each question and answer.
	changed chan struct{}
}

// Register makes mux deliver calls to a new Board.
func Register(mux *link.Mux) {
	b := newBoard()
	link.HandleCall(mux, MethodAttend, b.attend)
	link.HandleCall(mux, MethodAsk, b.ask)
}

func newBoard() *Board {
	return &Board{asking: semaphore.NewWeighted(1), due: map[uint64]time.Time{}, changed: make(chan struct{})}
}

func (b *Board) attend(ctx context.Context, a Attendance) (Question, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(b.due, func(_ uint64, due time.Time) bool { return due.Before(now) })
	b.due[a.Gateway] = now.Add(hold + patience)
	if a.Round != 0 && a.Round == b.question.Round {
		b.answers[a.Gateway] = a.Answer
		b.announce()
	}
	if !b.await(ctx, hold, func() bool { return b.question.Round != 0 && b.answers[a.Gateway] == nil }) {
		return Question{}, nil
	}
	return b.question, nil
}

func (b *Board) ask(ctx context.Context, text string) ([]json.RawMessage, error) {
	if err := b.asking.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer b.asking.Release(1)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.question, b.answers = Question{rand.Uint64() | 1, text}, map[uint64]json.RawMessage{}
	b.announce()
	b.await(ctx, patience, b.complete)
	var answers []json.RawMessage
	for _, answer := range b.answers {
		answers = append(answers, answer)
	}
	b.question, b.answers = Question{}, nil
	return answers, nil
}

// complete reports whether all living gateways have answered. On a new primary none may have attended yet.
func (b *Board) complete() bool {
	for gateway, due := range b.due {
		if b.answers[gateway] == nil && time.Now().Before(due) {
			return false
		}
	}
	return len(b.answers) > 0
}

func (b *Board) announce() {
	close(b.changed)
	b.changed = make(chan struct{})
}

// await releases mu until done, and reports whether that was within the limit.
func (b *Board) await(ctx context.Context, limit time.Duration, done func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	for !done() {
		if ctx.Err() != nil {
			return false
		}
		changed := b.changed
		b.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		b.mu.Lock()
	}
	return true
}
