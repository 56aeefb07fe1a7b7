package shards

import (
	"context"
	"encoding/json"
	"math/rand/v2"

	"github.com/sluicedb/sluice/internal/rollcall"
)

// Gateways counts those that are listed, running or not.
func (c *Cluster) Gateways() int { return len(c.topology.Current().Gateways) }

// AskGateways returns the answers of all gateways that give one in time, this one included.
func (c *Cluster) AskGateways(ctx context.Context, question string) (answers []json.RawMessage, _ error) {
	err := c.persist(ctx, 0, func(l *Link) error { return l.Call(ctx, rollcall.MethodAsk, question, &answers) })
	return answers, err
}

// AnswerGateways answers the questions of AskGateways until ctx ends.
func (c *Cluster) AnswerGateways(ctx context.Context, answer func(question string) json.RawMessage) {
	for gateway, q := rand.Uint64(), (rollcall.Question{}); ctx.Err() == nil; {
		a := rollcall.Attendance{Gateway: gateway, Round: q.Round}
		if q.Round != 0 {
			a.Answer = answer(q.Text)
		}
		q = rollcall.Question{}
		changed := c.topology.Changed()
		if c.persist(ctx, 0, func(l *Link) error { return l.Call(ctx, rollcall.MethodAttend, a, &q) }) != nil {
			pause(ctx, changed)
		}
	}
}
