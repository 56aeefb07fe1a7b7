package shard

import (
	"context"
	"errors"
	"time"

	"github.com/sluicedb/sluice/internal/shard/election"
	"github.com/sluicedb/sluice/internal/wal"
)

const (
	methodTail = "member.tail"
	// tailTime bounds the wait for one piece, since an election may be waiting.
	tailTime = 5 * time.Second
)

type tailQuestion struct {
	End  wal.Position
	From wal.LSN
}

// fetch carries out an election.Fetch.
func (n *node) fetch(ctx context.Context, task election.Task) error {
	end := task.Position
	end.LSN = task.Target
	return n.postgres.Extend(task.Position, task.Target, func(from wal.LSN) (piece []byte, err error) {
		ctx, cancel := context.WithTimeout(ctx, tailTime)
		defer cancel()
		err = n.dialer.Call(ctx, n.peer(task.Leader.Index).Addr, methodTail, tailQuestion{end, from}, &piece)
		return piece, err
	})
}

func (n *node) answerTail(_ context.Context, q tailQuestion) ([]byte, error) {
	if status, _ := n.current(); status == (election.Status{}) {
		return nil, errors.New("this member has not started")
	}
	return n.postgres.ReadTail(q.End, q.From)
}
