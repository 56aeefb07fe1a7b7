package restore

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/sluicedb/sluice/internal/shard/postgres"
	"github.com/sluicedb/sluice/internal/wal"
)

// This file gives a shard's other members the WAL by which one has settled it, so that no single disk holds the result.

// pieceTime bounds the wait for up to one segment.
const pieceTime = time.Minute

// piece asks for a renewal's WAL, as Server.ReadTail takes it.
type piece struct {
	Nonce string
	End   wal.Position
	From  wal.LSN
}

func (m *Member) readPiece(ctx context.Context, q piece) (data []byte, err error) {
	err = m.work(ctx, func() error {
		if mark := m.currentMark(); m.stage() != Renewed || mark.Renewal.Nonce != q.Nonce {
			return errNotReady
		}
		if data, err = m.server.ReadTail(q.End, q.From); err != nil && !postgres.IsHardship(err) {
			return m.startOver(err)
		}
		return err
	})
	return data, err
}

// share makes this member a copy of the one that was renewed.
func (m *Member) share(ctx context.Context, source Source) (none struct{}, err error) {
	return none, m.work(ctx, func() error {
		stage := m.stage()
		if stage < Replayed {
			return errNotReady
		}
		if stage > Replayed && m.currentMark().Renewal != source.Renewal { // its WAL has gone another way
			return m.startOver(errNotReady)
		}
		if stage != Renewed {
			if err := m.takeWAL(ctx, source); err != nil {
				return err
			}
		}
		at, err := m.server.ReplayAll(m.ctx)
		if err != nil {
			return m.startOverIfDamaged(err)
		} else if at != source.End {
			return m.startOver(fmt.Errorf("replay ended at %s, and not at %s", at, source.End))
		}
		return m.setMark(Mark{ID: m.plan.ID, Stage: Renewed, Renewal: source.Renewal})
	})
}

func (m *Member) takeWAL(ctx context.Context, source Source) error {
	if err := m.setMark(Mark{ID: m.plan.ID, Stage: Promoted, Renewal: source.Renewal}); err != nil {
		return err
	}
	return m.server.AddTimelines(m.plan.Place.Timeline, source.History, source.End, func(end wal.Position, from wal.LSN) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, pieceTime)
		defer cancel()
		data, err := readPiece.Call(ctx, m.dialer, source.Addr, m.plan.ID, piece{source.Renewal.Nonce, end, from})
		if err != nil && !errors.As(err, new(Failure)) {
			err = fmt.Errorf("%w: %w", errNotReady, err)
		}
		return data, err
	})
}
