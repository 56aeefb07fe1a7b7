package transactions

import "testing"

// The writer changes a row after the transaction has its snapshot, and the transaction then changes it too.
func TestSnapshotMovesOnlyOverWhatIsUnchanged(t *testing.T) {
	for name, c := range map[string]struct{ first, meanwhile, code, after string }{
		"nothing was read":           {add(0, 1), add(1, 10), "", "1 11 0"},
		"read elsewhere, unchanged":  {"SELECT n FROM @t WHERE id = @2", add(1, 10), "", "0 11 0"},
		"read elsewhere, changed":    {"SELECT n FROM @t WHERE id = @2", add(1, 10) + ";" + add(2, 10), "40001", "0 10 10"},
		"the row itself was read":    {"SELECT n FROM @t WHERE id = @1", add(1, 10), "40001", "0 10 0"},
		"everything was read":        {"SELECT sum(n) FROM @t", add(1, 10), "40001", "0 10 0"},
		"a write found no row":       {"UPDATE @t SET n = 5 WHERE id = @2 AND n > 0", add(1, 10) + ";" + add(2, 10), "40001", "0 10 10"},
		"a write was taken back":     {"SAVEPOINT a;" + add(2, 1) + " RETURNING n; ROLLBACK TO a; RELEASE a", add(1, 10) + ";" + add(2, 10), "40001", "0 10 10"},
		"a row was looked for first": {"SELECT FROM @t WHERE id = 5000", add(1, 10) + "; INSERT INTO @t VALUES (5000, 0)", "40001", "0 10 0"},
	} {
		t.Run(name, func(t *testing.T) {
			s := setUp(t, withTurns)
			s.do("BEGIN;" + c.first)
			s.another(1).do(c.meanwhile)
			s.want(add(1, 1), "", c.code)
			s.want("COMMIT;"+values, c.after, "")
		})
	}
}

func TestMovedSnapshotShowsWholeCommits(t *testing.T) {
	s := setUp(t, withTurns)
	writer := s.another(1)
	s.do("BEGIN;" + add(0, 1))
	writer.do(add(1, 10) + ";" + add(2, 10))
	s.do(add(1, 1))
	writer.do(add(2, 100))
	s.want("SELECT n FROM @t WHERE id = @2", "10", "")
	s.want("COMMIT;"+values, "1 11 110", "")
}

// Many transactions that only write teach the gateway to leave the snapshot till later. One that reads after all still has one.
func TestLateSnapshotIsOneSnapshot(t *testing.T) {
	s := setUp(t, withTurns)
	writer := s.another(1)
	for range 40 {
		s.do("BEGIN;" + add(0, 1))
		s.do("COMMIT")
	}
	s.do("BEGIN;" + add(0, 1))
	writer.do(add(1, 10) + ";" + add(2, 10))
	s.want("SELECT n FROM @t WHERE id = @1", "10", "")
	writer.do(add(1, 10) + ";" + add(2, 10))
	s.want(values, "41 10 10", "")
	s.want(add(2, 1), "", "40001")
}

func TestFusedPipelineFailsInStatementOrder(t *testing.T) {
	s := setUp(t, withTurns)
	overflow := "UPDATE @t SET n = n + 2147483647 + 1 WHERE id = "
	s.want(add(0, 1)+" RETURNING n;"+overflow+"@1;"+add(2, 1), "1", "22003")
	s.want("INSERT INTO @t VALUES (@0, 0);"+overflow+"@1", "", "23505")
	s.want(add(0, 1)+"; UPDATE @t SET n = 9 WHERE id = @1 AND n > 0 RETURNING n;"+add(2, 1), "", "")
	s.want(values, "1 0 1", "")
}
