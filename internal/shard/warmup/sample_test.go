package warmup

import (
	"fmt"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/shardwire"
)

func plainRequest(sql string) *shardwire.Request {
	access := shardwire.Access{Code: shardwire.NoCode, Care: shardwire.Traceless}
	return &shardwire.Request{Role: "app", Schema: 1, Statements: []shardwire.Statement{{SQL: sql, Access: access}}}
}

func (s *Sampler) repeat(r *shardwire.Request, times int) {
	for range times {
		s.sample(r, time.Time{})
	}
}

func TestFrequentStatementsOutlastAFloodOfRareOnes(t *testing.T) {
	var s Sampler
	for i := range 20 * maxSampled {
		s.repeat(plainRequest(fmt.Sprint("rare", i)), 1)
		s.repeat(plainRequest("second"), 1)
		s.repeat(plainRequest("first"), 2)
	}
	if w := s.Workload(time.Time{}); len(s.seen) > maxSampled || len(w.Statements) != 2 || w.Statements[0].SQL != "first" {
		t.Errorf("of %d statements, the workload has %v", len(s.seen), w.Statements)
	}
	if w := s.Workload(time.Time{}.Add(2 * memory)); w.Statements != nil {
		t.Errorf("long afterwards it has %v", w.Statements)
	}
}

func TestStatementsThatCouldLeaveATraceAreNotSampled(t *testing.T) {
	for name, spoil := range map[string]func(*shardwire.Request){
		"stored code":       func(r *shardwire.Request) { r.Statements[0].Access.Code = 0 },
		"a trace":           func(r *shardwire.Request) { r.Statements[0].Access.Care = 0 },
		"the token":         func(r *shardwire.Request) { r.Statements[0].Options = shardwire.Privileged },
		"the superuser":     func(r *shardwire.Request) { r.Role = "" },
		"an earlier schema": func(r *shardwire.Request) { r.Schema = 1 },
	} {
		var s Sampler
		sound, spoilt := plainRequest("sound"), plainRequest("spoilt")
		sound.Schema, spoilt.Schema = 2, 2
		spoil(spoilt)
		s.repeat(spoilt, customPlans)
		s.repeat(sound, customPlans)
		s.repeat(spoilt, customPlans)
		if w := s.Workload(time.Time{}); len(w.Statements) != 1 || w.Statements[0].SQL != "sound" {
			t.Errorf("with %s, the workload has %v", name, w.Statements)
		}
	}
}
