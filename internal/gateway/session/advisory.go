package session

import (
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/gateway/advisory"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/session/frontend"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// lockCall is a call on advisory locks since the checkpoint. A rollback does not undo it, so a replay must not repeat it.
type lockCall struct {
	name string
	got  bool
}

// lockOnce runs a call, or in a replay gives the result that it had.
func (s *session) lockOnce(name string, call func() (bool, error)) (bool, error) {
	r := &s.replay
	if r.nextLockCall < len(r.lockCalls) {
		earlier := r.lockCalls[r.nextLockCall]
		if earlier.name != name {
			return false, sqlerr.New("55000", "the transaction was retried, and then named other advisory locks than before")
		}
		r.nextLockCall++
		return earlier.got, nil
	}
	got, err := call()
	if err == nil && r.keeping {
		r.lockCalls, r.nextLockCall = append(r.lockCalls, lockCall{name, got}), r.nextLockCall+1
	}
	return got, err
}

func (s *session) unlockAll() error {
	_, err := s.lockOnce("all", func() (bool, error) {
		s.locks.UnlockAll()
		return true, nil
	})
	return err
}

func (s *session) describeLock(a *plan.AdvisoryLock, types []uint32) ([]uint32, pgwire.Message, error) {
	key, err := s.newStatement(a.Key, "", types, nil)
	if err == nil {
		err = s.describeFirst(key)
	}
	if err != nil {
		return nil, nil, err
	}
	if a.Try || a.Unlock {
		return key.params, oneColumn(a.Column, pgtype.BoolOID), nil
	}
	return key.params, oneColumn(a.Column, voidOID), nil
}

func (s *session) advisoryLock(p *portal, a *plan.AdvisoryLock) (any, error) {
	args, _ := frontend.DecodeArguments(p.bind) // checked when it was bound
	messages, err := s.collect(a.Key, p.statement.params, args.WithResultFormats(nil))
	if err != nil {
		return nil, err
	}
	rows, err := pgwire.Rows(messages)
	if err != nil || len(rows) != 1 {
		return nil, sqlerr.Unsupported("Lock one key in each statement.", "an advisory lock's key must be a single value")
	}
	var keys []string
	for _, value := range rows[0] {
		if value == nil {
			return nil, nil
		}
		keys = append(keys, "'"+string(value)+"'")
	}
	if s.locks == nil {
		s.locks = s.server.locks.NewLocks()
	}
	lock, v := advisory.Lock{Key: strings.Join(keys, ", "), Shared: a.Shared}, s.settings.Current
	got, err := s.lockOnce(p.statement.sql+lock.Key, func() (bool, error) {
		if a.Unlock {
			return s.locks.Unlock(lock), nil
		}
		return s.locks.Lock(s.env.Context, txn.Options{ID: s.id, Role: s.user, Settings: v.Backend, RetryTimeout: v.RetryTimeout}, lock, !a.Try)
	})
	if err == nil && a.Unlock && !got {
		mode := "ExclusiveLock"
		if a.Shared {
			mode = "ShareLock"
		}
		err = s.warn("01000", "you don't own a lock of type "+mode)
	}
	return got, err
}
