package shard

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/shard/damage"
	"github.com/sluicedb/sluice/internal/shard/election"
	"github.com/sluicedb/sluice/internal/wal"
)

const (
	methodPage = "member.page"
	// pagePause is how long a member that was slow to answer is left out, since a read of PostgreSQL's may wait for each question.
	pagePause = 5 * time.Second
)

// askAboutPage returns the answers that other members give within a second.
func (n *node) askAboutPage(q damage.PageQuestion) (answers []wal.LSN, asked bool) {
	if status, _ := n.current(); status == (election.Status{}) {
		return nil, false
	}
	others := slices.DeleteFunc(n.members(), func(i int) bool { return i == n.id.Index || int64(alarm.Now()) < n.pagePausedUntil[i].Load() })
	return slices.Collect(maps.Values(askEach(n.ctx, others, func(ctx context.Context, i int) (at wal.LSN, err error) {
		if err = n.dialer.Call(ctx, n.peer(i).Addr, methodPage, q, &at); ctx.Err() != nil {
			n.pagePausedUntil[i].Store(int64(alarm.Now() + pagePause))
		}
		return at, err
	}))), true
}

func (n *node) answerPage(ctx context.Context, q damage.PageQuestion) (wal.LSN, error) {
	if status, _ := n.current(); status == (election.Status{}) {
		return 0, errors.New("this member has not started")
	}
	return n.postgres.AnswerPage(ctx, q)
}
