package session

import (
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/sluicedb/sluice/internal/catalog/routine"
	"github.com/sluicedb/sluice/internal/gateway/plan"
	"github.com/sluicedb/sluice/internal/gateway/txn"
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqltext"
)

// SET CONSTRAINTS in code acts on the backend that runs it. The code leaves a note there, which the other shards follow when the statement ends.

func setsConstraints(p *plan.Plan) bool {
	switch st := p.Statement.(type) {
	case *plan.Query:
		return st.SetsConstraints
	case *plan.CopyIn:
		return st.SetsConstraints
	case *plan.DDL:
		return st.SetsConstraints
	case *plan.Explain:
		return st.Analyze && setsConstraints(st.Plan)
	}
	return false
}

// followsConstraints reports whether the shards must be asked about constraints after a statement.
func (s *session) followsConstraints(p *plan.Plan) bool {
	return setsConstraints(p) || s.tx.unfollowed != nil && mayWrite(p)
}

// following returns run, within withConstraints if the statement needs that.
func (s *session) following(p *plan.Plan, run func() error) func() error {
	if !s.followsConstraints(p) {
		return run
	}
	return func() error { return s.withConstraints(p, run) }
}

// withConstraints has run run a statement whose code may set constraints, and has all shards follow.
func (s *session) withConstraints(p *plan.Plan, run func() error) error {
	if s.env.Sent == nil { // or it is part of another such statement
		s.env.Sent = map[int]bool{}
		defer func() { s.env.Sent = nil }()
	}
	if err := run(); err != nil {
		return err
	}
	err := s.followConstraints(p)
	if errors.Is(err, txn.ErrStaleSchema) { // the statement has run, so it must not be planned and run again
		return txn.Restart("the schema has changed while the statement set constraints")
	}
	return err
}

func (s *session) followConstraints(p *plan.Plan) error {
	s.join(s.level())
	access := usesNoRows
	own := map[int]string{}
	var distinct []string
	for _, shard := range s.reached() {
		rows, err := s.askOfConstraints(shard, "SELECT sluice.take_constraint_notes()", access)
		if err != nil {
			return err
		}
		if own[shard] = string(rows[0][0]); !slices.Contains(distinct, own[shard]) {
			distinct = append(distinct, own[shard])
		}
	}
	notes := strings.Join(distinct, "")
	if routine.NotesCheck(notes) {
		access = plan.ConstraintsAccess()
	}
	_, copies := p.Statement.(*plan.CopyIn)
	for shard := range s.env.Catalog.Shards {
		if own[shard] == notes {
			continue
		}
		tookPart := own[shard] != "" || copies || s.env.Sent[shard]
		follow := "SELECT sluice.follow_constraints(" + sqltext.Literal(notes) + ", " + strconv.FormatBool(tookPart) + ")"
		rows, err := s.askOfConstraints(shard, follow, access)
		if err != nil {
			return err
		}
		s.noteUnfollowed(shard, rows)
	}
	return s.checkUnfollowed()
}

var usesNoRows = shardwire.Access{Proof: shardwire.Proved, Care: shardwire.Traceless, Code: shardwire.NoCode}

func (s *session) askOfConstraints(shard int, sql string, access shardwire.Access) ([][][]byte, error) {
	messages, err := s.env.Ask(shard, shardwire.Statement{SQL: sql, Effect: shardwire.Writes, Access: access, Options: shardwire.Once})
	if err != nil {
		return nil, err
	}
	return pgwire.Rows(messages)
}

func (s *session) noteUnfollowed(shard int, rows [][][]byte) {
	for _, row := range rows {
		if s.tx.unfollowed == nil {
			s.tx.unfollowed = map[int][]string{}
		}
		if oid := string(row[0]); !slices.Contains(s.tx.unfollowed[shard], oid) {
			s.tx.unfollowed[shard] = append(s.tx.unfollowed[shard], oid)
		}
	}
}

func (s *session) checkUnfollowed() error {
	for shard, oids := range s.tx.unfollowed {
		if _, err := s.askOfConstraints(shard, "SELECT sluice.check_unfollowed('{"+strings.Join(oids, ",")+"}')", usesNoRows); err != nil {
			return err
		}
	}
	return nil
}
