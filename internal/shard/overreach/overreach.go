// Package overreach checks, in clusters under test, that statements use no more than their Access claims.
//
// A shard trusts that claim, and one that is too narrow gives a wrong answer only beside the right concurrent commit.
// So the backend lists its locks and counts before and after a statement, and fails it if they show more. Its
// half is in catalog/sql/7_overreach.sql.
package overreach

import (
	"encoding/json"
	"hash/maphash"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/internal/sqltext"
)

const (
	// Switch is the environment variable that turns the audit on, if it is "on". Test clusters and sluice verify set it.
	// Users gain nothing by it, and a statement that it picks takes about a millisecond more. See journal/audited-claims.md.
	Switch = "SLUICE_AUDIT_CLAIMS"
	// Exempt is for the session of a test that misleads the planner on purpose.
	Exempt  = "SET " + setting + " = off"
	setting = "audit.claims"
	// Message is what a node logs of a claim that was too narrow.
	Message = "a statement has used more than its plan claimed"

	// BeginSQL and EndSQL go around a statement. Both take its Claim and the token.
	BeginSQL = "SELECT sluice.begin_audit($1, $2)"
	EndSQL   = "SELECT sluice.end_audit($1, $2)"
)

// A text is audited in its first runs, and then in one of every so many. A read has fewer, since it cannot enter a lane meanwhile.
const (
	firstWrites = 16
	firstReads  = 1
	every       = 61
)

// Auditor picks the statements to audit. A nil one picks none.
type Auditor struct {
	seed   maphash.Seed
	serial atomic.Uint64
	// runs counts them by a hash of the text.
	runs [1 << 18]atomic.Uint32
}

// New returns nil unless the Switch is on.
func New() *Auditor {
	if os.Getenv(Switch) != "on" {
		return nil
	}
	return &Auditor{seed: maphash.MakeSeed()}
}

// verbs begin the statements that take a snapshot anyway. DDL changes the descriptions by which tables are named.
var verbs = []string{"SELECT", "VALUES", "TABLE", "WITH", "(", "INSERT", "UPDATE", "DELETE", "MERGE", "COPY", "CALL", "DO"}

func isAuditable(s *shardwire.Statement) bool {
	switch a := &s.Access; {
	case s.Options&shardwire.Describe != 0, s.Changes() && !a.Shares():
		return false
	case a.Waits.Has(shardwire.Settles): // the claims of earlier statements count for it too
		return false
	case s.Options&shardwire.Privileged != 0 && a.Blind() && a.Reads.With(a.Writes).With(a.Locks) == "":
		// Moving a table and filling a key claim nothing on purpose, so that they restart none of its writers.
		return false
	}
	verb := sqltext.Scan(s.SQL, 0)
	return s.Resumes() || slices.Contains(verbs, strings.ToUpper(s.SQL[verb.Start:verb.End]))
}

// Claim returns the argument for BeginSQL and EndSQL, or nil if this run of s is not audited.
func (a *Auditor) Claim(r *shardwire.Request, s *shardwire.Statement) []byte {
	if r.Flags.Has(shardwire.Postponed) || !isAuditable(s) || r.Settings.Get(setting) == "off" {
		return nil
	}
	first := uint32(firstReads)
	if s.Changes() {
		first = firstWrites
	}
	text := maphash.Comparable(a.seed, [...]string{s.SQL, string(s.Access.Reads), string(s.Access.Writes)})
	if run := a.runs[text%uint64(len(a.runs))].Add(1); run > first && run%every != 0 {
		return nil
	}
	c := claimOf(s)
	c.Serial, c.Schema = a.serial.Add(1), r.Schema
	encoded, _ := json.Marshal(c) // strings and numbers always encode
	return encoded
}

// Report logs e if it is EndSQL's verdict, since a test may well take an error for its own doing.
func Report(e *sqlerr.Error, s *shardwire.Statement) bool {
	if e.SchemaName != "sluice" || e.ConstraintName != "claim" {
		return false
	}
	const longest = 2000
	access, _ := json.Marshal(&s.Access) // likewise
	slog.Error(Message, "unclaimed", e.Detail, "sql", s.SQL[:min(len(s.SQL), longest)], "effect", s.Effect, "access", string(access))
	return true
}
