package transactions

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"
)

func TestSnapshotOutlastsPauses(t *testing.T) {
	s := setUp(t, withTurns)
	writer := s.another(1)
	s.want("BEGIN; SELECT 1", "1", "")
	for _, shard := range []string{"@0", "@1", "@0", "@2"} {
		writer.do("UPDATE @t SET n = n + 1")
		time.Sleep(time.Second) // several turns of a shard's window
		s.want("SELECT n FROM @t WHERE id = "+shard, "0", "")
	}
	s.want("COMMIT; "+values, "4 4 4", "")
}

func TestReadCommittedStatementsSeeWholeCommits(t *testing.T) {
	s := setUp(t, withTurns)
	s.do("INSERT INTO @t SELECT g, 0 FROM generate_series(2000, 2020) g")
	writer := s.another(1)
	var over atomic.Bool
	defer start(func() {
		for !over.Load() {
			writer.want("UPDATE @t SET n = n + 1 WHERE id IN (@0, @1, @2)", "", "")
		}
	})()
	defer over.Store(true)
	for _, first := range []string{"", "UPDATE @t SET n = 0 WHERE id >= 2000"} {
		s.do("BEGIN ISOLATION LEVEL READ COMMITTED; " + first)
		for began, seen := s.int("SELECT n FROM @t WHERE id = @0"), 0; seen < began+100 && !t.Failed(); {
			s.want("SELECT max(n) - min(n) FROM @t WHERE id < 2000", "0", "")
			// Of statements in one batch, a later one sees no less than an earlier one.
			rows := s.do("SELECT n FROM @t WHERE id = @1; SELECT n FROM @t WHERE id = @2")
			var a int
			if a, seen = twoInts(rows); seen < a {
				t.Errorf("shard 1 showed %d commits, and then shard 2 only %d", a, seen)
			}
		}
		s.do("COMMIT")
	}
}

func TestSavepointsAcrossShards(t *testing.T) {
	s := setUp(t, withTurns)
	s.do("BEGIN; " + add(0, 1) + "; SAVEPOINT a; " + add(0, 10) + "; " + add(1, 10) + "; SAVEPOINT b")
	s.want("INSERT INTO @t VALUES (5001, 0), (5002, 0), (5003, 0), (@2, 0)", "", "23505")
	s.want("ROLLBACK TO b; "+values+"; SELECT count(*) FROM @t", "11 10 0 3", "")
	s.want("ROLLBACK TO a; "+values, "1 0 0", "")
	s.another(1).do(add(1, 100)) // the rolled-back update holds the row no longer
	s.want("RELEASE a; "+add(2, 1)+"; COMMIT; "+values, "1 100 1", "")
}

func TestCursorSharesItsBranch(t *testing.T) {
	s := setUp(t, withTurns)
	s.do("BEGIN; " + add(0, 1))
	s.do("DECLARE c CURSOR FOR SELECT g, n FROM @t, generate_series(1, 200000) g WHERE id = @0")
	s.want("FETCH 2 FROM c", "1|1 2|1", "")
	s.want(bump, "2", "")
	s.want("MOVE 199997 FROM c; FETCH ALL FROM c; COMMIT", "200000|1", "")
	s.want(values, "2 0 0", "")
}

func twoInts(rows string) (a, b int) {
	_, _ = fmt.Sscan(rows, &a, &b)
	return a, b
}
