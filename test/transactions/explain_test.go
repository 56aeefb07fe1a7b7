package transactions

import (
	"strings"
	"testing"
)

// PostgreSQL calls a STABLE function to estimate a condition, and keeps what that writes.
func TestExplainThatWritesHasAnOutcome(t *testing.T) {
	s := setUp(t, withTurns)
	s.do(`CREATE TABLE @t_calls (n int); CREATE FUNCTION @t_note() RETURNS int LANGUAGE sql AS 'INSERT INTO @t_calls VALUES (1) RETURNING n';
		CREATE FUNCTION @t_noted() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN @t_note(); END'; CREATE TABLE @t_plain (n int)`)
	id := s.ID()
	s.do("EXPLAIN SELECT FROM @t_plain WHERE n = @t_note()")
	if s.want("SELECT count(*) FROM @t_calls", "0", ""); s.ID() != id {
		t.Error("an EXPLAIN that cannot write has used up an id")
	}
	s.do("EXPLAIN SELECT FROM @t_plain WHERE n = @t_noted()")
	s.want("SELECT count(*) > 0 FROM @t_calls", "t", "")
	if outcome := s.another(1).Outcome(id); outcome != "committed" {
		t.Errorf("the EXPLAIN has written, and reads as %s", outcome)
	}
}

func TestExplainAnalyzeComparesTheCopies(t *testing.T) {
	s := setUp(t, withTurns).withSkewedRates()
	s.do("CREATE TABLE @t_prices (id int PRIMARY KEY, rate int); SELECT create_reference_table('@t_prices')")
	s.trigger("BEFORE INSERT", "@t_prices", firstRate)
	for _, level := range []string{"BEGIN;", readCommitted} {
		if plan := s.do(level + "EXPLAIN ANALYZE INSERT INTO @t_prices VALUES (3); COMMIT"); !strings.Contains(plan, "actual") {
			t.Errorf("the plan has no time: %s", plan)
		}
		s.want("DELETE FROM @t_prices RETURNING rate", "4", "")
		s.want(level+"EXPLAIN ANALYZE INSERT INTO @t_prices VALUES (1)", "", "0A000")
		s.do("COMMIT")
		s.wantEqualCopies("sum(p.rate)", "@t_prices")
	}
}
