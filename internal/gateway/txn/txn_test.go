package txn

import (
	"bytes"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

func TestLostCommitIsSettledWithTheHome(t *testing.T) {
	for name, c := range map[string]struct {
		batch    Batch
		rowsCame bool
		fate     shardwire.Fate
		code     string
		want     []string
	}{
		"committed": {final(write(0), joined(write(1))), false, shardwire.Committed, "",
			[]string{"at nowait [write] keep; commit; resolve", "at nowait [write] keep; prepare; committed=true"}},
		"aborted": {final(write(0), joined(write(1))), false, shardwire.Aborted, "40001",
			[]string{"at nowait [write] keep; commit; resolve", "at nowait [write] keep; prepare; committed=false"}},
		"no answer": {final(write(0), joined(write(1))), false, shardwire.Undecided, "08007",
			[]string{"at nowait [write] keep; commit; resolve", "at nowait [write] keep; prepare"}},
		"carried, committed":          {final(write(0)), true, shardwire.Committed, "", nil},
		"carried, its rows stored":    {final(write(0)), false, shardwire.Committed, "", nil},
		"carried, aborted":            {final(write(0)), true, shardwire.Aborted, "40001", nil},
		"carried, aborted, no rows":   {final(write(0)), false, shardwire.Aborted, "40001", nil},
		"carried, rows but no answer": {final(write(0)), true, shardwire.Undecided, "08007", nil},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, RepeatableRead, nil)
			s.fate = c.fate
			s.answer(func(p *peer, r *shardwire.Request) bool {
				if r.Then != shardwire.Commit {
					return false
				}
				if c.rowsCame {
					p.Send(shardwire.Rows(rowsOf(r)))
				} else {
					script.Lock()
					s.stored = rowsOf(r)
					script.Unlock()
				}
				p.Close()
				return true
			})
			err := s.run(c.batch)
			s.want(c.code, err)
			s.saw(c.want...)
			if err != nil && (s.Retry(err) == nil) != (c.code == "40001") {
				t.Errorf("Retry of %v went the wrong way", err)
			}
		})
	}
}

func TestNoReplayAfterACarriedCommit(t *testing.T) {
	s, arrived := newStage(t, Autocommit, nil), make(chan struct{})
	s.answer(func(*peer, *shardwire.Request) bool {
		close(arrived)
		return false
	})
	defer must(s.Send(final(write(0)))).Close()
	<-arrived // until then the attempt may be waiting for its tick, and can still be retried
	s.want("08007", s.Retry(Restart("the caller's own trouble")))
}

func TestResultEndsWellOnlyWithDone(t *testing.T) {
	s := newStage(t, Autocommit, nil)
	s.answer(func(p *peer, r *shardwire.Request) bool {
		p.SendLast(shardwire.Rows(rowsOf(r)))
		return true
	})
	s.want("40001", s.run(final(read(0))))
}

func TestLostBranchStopsTheCommit(t *testing.T) {
	s := newStage(t, RepeatableRead, nil)
	s.want("", s.run(batch(write(0), joined(write(1)))))
	s.answer(func(p *peer, _ *shardwire.Request) bool { return p.die() })
	s.want("40001", s.Commit())
	s.saw("at nowait [write] keep")
}

func TestErrorsComeInStatementOrder(t *testing.T) {
	s, second := newStage(t, RepeatableRead, nil), make(chan struct{})
	s.answer(func(p *peer, _ *shardwire.Request) bool {
		if p.shard == 1 {
			defer close(second)
			return p.fail(shardwire.Failed, "23505", nil)
		}
		<-second
		return p.fail(shardwire.Failed, "22012", nil)
	})
	s.want("22012", s.run(final(insert(0), insert(1))))
	s.want("25P02", s.Commit())
}

func TestOwnProbeMakesAVictim(t *testing.T) {
	s := newStage(t, RepeatableRead, nil)
	s.answer(func(p *peer, r *shardwire.Request) bool {
		p.Send(shardwire.Probe{Origin: r.Attempt, Age: r.Age, Round: 1})
		<-p.events
		return p.fail(shardwire.Failed, sqlerr.CodeCanceled, nil)
	})
	err := s.run(final(write(0)))
	s.want("40001", err)
	s.want("", s.Retry(err))
}

func TestSavepointsReachBranchesLazily(t *testing.T) {
	s := newStage(t, ReadCommitted, nil)
	s.want("", s.run(batch(write(0))))
	s.want("", errors.Join(s.Savepoint("a"), s.Savepoint("b"), s.Release("b")))
	s.answer(func(p *peer, r *shardwire.Request) bool {
		r.Statements = r.Statements[:1]
		return p.fail(shardwire.Failed, "23505", rowsOf(r))
	})
	s.want("23505", s.run(batch(write(1))))
	s.want("25P02", s.run(batch(read(0))))
	s.answer(nil)
	s.want("3B001", s.RollbackTo("b"))
	s.want("", errors.Join(s.RollbackTo("a"), s.Release("a"), s.Savepoint("c"), s.run(batch(read(1))), s.Commit()))
	s.saw("latest [write] keep; commit",
		"latest [SAVEPOINT s0] [write] keep; latest [ROLLBACK TO s0] keep; latest [RELEASE s0] keep; latest [SAVEPOINT s0] [read] keep")
}

func TestStaleSchema(t *testing.T) {
	for name, c := range map[string]struct {
		batch   Batch
		restart bool
	}{
		"nothing ran":               {final(write(0)), false},
		"only a read ran":           {final(read(0), read(1)), false},
		"a read beside the write":   {final(write(0), read(1)), false},
		"another shard has written": {batch(write(0), joined(write(1))), true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, RepeatableRead, nil)
			s.answer(func(p *peer, _ *shardwire.Request) bool {
				return p.shard == 0 && p.fail(shardwire.StaleSchema, "", nil)
			})
			if err := s.run(c.batch); IsRestart(err) != c.restart || errors.Is(err, ErrStaleSchema) == c.restart {
				t.Fatalf("got %v", err)
			}
			if s.answer(nil); !c.restart {
				s.want("", s.run(c.batch))
			}
		})
	}
}

func TestStaleSchemaOnOneShardEndsAnotherShardsCopy(t *testing.T) {
	s := newStage(t, RepeatableRead, nil)
	s.answer(func(p *peer, _ *shardwire.Request) bool {
		if p.shard == 0 {
			return p.fail(shardwire.StaleSchema, "", nil)
		}
		<-p.events // as PostgreSQL waits for the end of its input
		return false
	})
	b := batch(write(0), joined(write(1)))
	b.Statements[0].Options, b.Statements[1].Options = shardwire.CopiesIn, shardwire.CopiesIn
	r, err := s.Send(b)
	s.want("", err)
	defer r.Close()
	if err := r.CopyData(0, make([]byte, 2*shardwire.CopyWindow)); !IsRestart(err) {
		t.Fatalf("got %v, want a restart", err)
	}
}

// pour sends numbered rows as credit allows, and returns them.
func pour(size int) (rows []byte, on func(*peer, *shardwire.Request) bool, poured chan struct{}) {
	const row = 4096
	for n := range size / row {
		rows = pgwire.Append(rows, 'D', bytes.Repeat([]byte{byte(n)}, row-pgwire.HeaderSize))
	}
	poured = make(chan struct{})
	return rows, func(p *peer, _ *shardwire.Request) bool {
		defer close(poured)
		for credit, rest := shardwire.Window, rows; len(rest) > 0; credit, rest = credit-row, rest[row:] {
			for credit <= 0 {
				credit += int((<-p.events).(shardwire.Credit))
			}
			p.Send(shardwire.Rows(rest[:row]))
		}
		p.Send(&shardwire.Done{Rows: pgwire.Append(nil, 'C', []byte("OK\x00"))})
		return true
	}, poured
}

func TestStalledReaderFreesItsShard(t *testing.T) {
	server, client := net.Pipe()
	out := manager.config.Budget.NewOutput(server)
	s := newStage(t, Autocommit, out)
	want, on, poured := pour(10 << 20)
	s.answer(on)
	got := make(chan []byte)
	go func() {
		<-poured // the client reads nothing until the shard has sent everything
		got <- must(io.ReadAll(client))
	}()
	r := must(s.Send(final(read(0))))
	for rows := must(r.Next(0)); rows != nil; rows = must(r.Next(0)) {
		s.want("", out.Result(rows))
	}
	s.want("", errors.Join(r.Close(), out.Flush(), server.Close()))
	if !bytes.Equal(<-got, want) {
		t.Error("the client got other rows than the shard sent")
	}
	if s.Retry(Restart("too late")) == nil {
		t.Error("an exposed transaction was replayed")
	}
}

func TestOnlyATransactionThatCanBeRetriedMakesWayForLoad(t *testing.T) {
	s, cluster := newStage(t, ReadCommitted, nil), manager.config.Shards
	s.answer(func(p *peer, r *shardwire.Request) bool {
		p.Send(&shardwire.Done{Rows: rowsOf(r), HasXid: true, Joins: true, Short: true})
		return true
	})
	s.want("", s.run(batch(write(0))))
	for giveBack := cluster.TakePass(1); giveBack != nil; giveBack = cluster.TakePass(1) {
		defer giveBack()
	}
	// makesWay returns what a wait for shard 1 gets while that is overloaded.
	makesWay := func(retryTimeout time.Duration) error {
		s.options.RetryTimeout = retryTimeout
		for busy := cluster.Conduct(1); ; time.Sleep(time.Millisecond) {
			cluster.Conduct(0).Answered(time.Millisecond)
			busy.Strained()
			busy.Answered(time.Hour)
			if before, err := cluster.HasStragglers() && busy.Overloaded(), s.makeWay(1); before && busy.Overloaded() {
				return err
			}
		}
	}
	s.want("", makesWay(time.Millisecond))
	s.want("40001", makesWay(time.Hour))
}
