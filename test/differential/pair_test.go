package differential

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/sluicedb/sluice/internal/sqlerr"
	"github.com/sluicedb/sluice/test/claims"
	"github.com/sluicedb/sluice/test/plainpg"
	"github.com/sluicedb/sluice/test/testcluster"
)

var (
	seed         = flag.Uint64("seed", 1, "seed of the generated statements and input")
	gatherMemory = flag.String("gather-memory", "", "sluice.gather_memory for all sessions; with 0 all gathered rows spill")
	existing     = flag.String("sluice", "", "connection string of a running cluster to use in place of new ones")
)

// cluster has three shards.
var cluster *testcluster.Cluster

var reference plainpg.Server

func TestMain(m *testing.M) {
	if flag.Parse(); *existing != "" {
		m.Run()
		reference.Stop()
		return
	}
	testcluster.Main(m, &cluster, testcluster.Options{Shards: 3, Gateways: 1}, reference.Stop)
}

func sluiceDSN() string {
	if *existing != "" {
		return *existing
	}
	return cluster.DSNs()[0]
}

// pair is a session on Sluice and one on PostgreSQL.
type pair struct {
	t             *testing.T
	sluice, plain *pgconn.PgConn
	// shards are sessions past the gateway, if the test has started the cluster.
	shards []*pgconn.PgConn
	// another opens a further pair in the same schema.
	another func() *pair
	// auditor, unless nil, watches the generated statements.
	auditor *claims.Auditor
}

// connect opens a pair of sessions in a new schema.
func connect(t *testing.T, sluice, plain, schema string) *pair {
	p := open(t, sluice, plain, schema)
	p.both(fmt.Sprintf("DROP SCHEMA IF EXISTS %[1]s CASCADE; CREATE SCHEMA %[1]s", schema))
	return p
}

func open(t *testing.T, sluice, plain, schema string) *pair {
	p := &pair{t: t, another: func() *pair { return open(t, sluice, plain, schema) }}
	for dsn, conn := range map[string]**pgconn.PgConn{sluice: &p.sluice, plain: &p.plain} {
		var err error
		if *conn, err = pgconn.Connect(t.Context(), dsn); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = (*conn).Conn().Close() })
	}
	p.both(usualSettings(schema))
	if *gatherMemory != "" {
		p.must(p.sluice, "SET sluice.gather_memory = "+quote(*gatherMemory))
	}
	return p
}

func usualSettings(schema string) string {
	return "SET search_path = " + schema + "; SET TimeZone = 'America/New_York'"
}

// must runs a simple query, and returns the rows of its last statement.
func (p *pair) must(conn *pgconn.PgConn, sql string) [][][]byte {
	p.t.Helper()
	results, err := conn.Exec(p.t.Context(), sql).ReadAll()
	if err != nil {
		p.t.Fatalf("%.300s: %v", sql, err)
	}
	return results[len(results)-1].Rows
}

func (p *pair) both(sql string) {
	p.t.Helper()
	p.must(p.sluice, sql)
	p.must(p.plain, sql)
}

// answer is what a statement gave.
type answer struct {
	columns, tag string
	rows         []string
	// modifiers are those of the numeric columns, which columns leaves out.
	modifiers []int32
	err       *pgconn.PgError
}

func (p *pair) failure(err error) answer {
	e, ok := errors.AsType[*pgconn.PgError](err)
	if !ok {
		p.t.Fatalf("the connection failed: %v", err)
	}
	return answer{err: e}
}

func (a answer) refused() bool { return a.err != nil && a.err.Code == sqlerr.CodeUnsupported }

func (a answer) String() string {
	if a.err != nil {
		return strings.TrimSpace(fmt.Sprintf("%v %s", a.err, a.err.Where))
	}
	return fmt.Sprintf("%s [%s] %v %.600s", a.tag, a.columns, a.modifiers, strings.Join(a.rows, " "))
}

func (a answer) equals(b answer) bool {
	if a.err != nil || b.err != nil {
		// Which of several bad rows is met first depends on the plan.
		badRow := func(e *pgconn.PgError) bool {
			return e.Code >= "21" && e.Code < "24" || strings.HasPrefix(e.Message, "new row violates row-level security")
		}
		return a.err != nil && b.err != nil && (a.err.Code == b.err.Code || badRow(a.err) && badRow(b.err))
	}
	return a.columns == b.columns && a.tag == b.tag && slices.Equal(a.modifiers, b.modifiers) && slices.Equal(a.rows, b.rows)
}

// statement is SQL and the way to send it.
type statement struct {
	sql      string
	ordered  bool
	extended bool
	params   [][]byte
	oids     []uint32
	formats  []int16
	results  []int16
}

func (s statement) String() string {
	if !s.extended {
		return s.sql
	}
	return fmt.Sprintf("%s\n\twith %q, types %v, formats %v, results %v", s.sql, s.params, s.oids, s.formats, s.results)
}

func (p *pair) run(conn *pgconn.PgConn, s statement) (a answer) {
	var err error
	switch {
	case strings.HasPrefix(s.sql, "COPY"):
		var tag pgconn.CommandTag
		tag, err = conn.CopyTo(p.t.Context(), (*messages)(&a.rows), s.sql)
		a.tag = tag.String()
	case s.extended:
		err = a.read(conn.ExecParams(p.t.Context(), s.sql, s.params, s.oids, s.formats, s.results))
	default:
		results := conn.Exec(p.t.Context(), s.sql)
		for results.NextResult() {
			_ = a.read(results.ResultReader())
		}
		err = results.Close()
	}
	if err != nil {
		return p.failure(err)
	}
	if !s.ordered {
		slices.Sort(a.rows)
	}
	return a
}

// audited runs a statement on PostgreSQL, and checks the planner's claim for it.
func (p *pair) audited(s statement) (a answer) {
	if p.auditor == nil {
		return p.run(p.plain, s)
	}
	p.auditor.Watch(p.plain, s.sql, func() { a = p.run(p.plain, s) })
	return a
}

func (a *answer) read(r *pgconn.ResultReader) error {
	for _, f := range r.FieldDescriptions() {
		if f.DataTypeOID == pgtype.NumericOID {
			a.modifiers, f.TypeModifier = append(a.modifiers, f.TypeModifier), -1
		}
		// Users' types have other OIDs on each server.
		a.columns += fmt.Sprintf("%s:%d:%d:%d ", f.Name, min(f.DataTypeOID, 16384), f.TypeModifier, f.Format)
	}
	for r.NextRow() {
		var row []byte
		for _, v := range r.Values() {
			if v == nil {
				row = append(row, "NULL,"...)
			} else {
				row = fmt.Appendf(row, "%q,", v)
			}
		}
		a.rows = append(a.rows, "("+string(row)+")")
	}
	tag, err := r.Close()
	a.tag = tag.String()
	return err
}

// statementModifiers returns the modifiers that PostgreSQL gives a statement's numeric columns.
// It describes a portal after folding constants, and may then know one that the statement lacks.
func (p *pair) statementModifiers(s statement) (modifiers []int32) {
	description, err := p.plain.Prepare(p.t.Context(), "", s.sql, s.oids)
	if err != nil {
		p.t.Fatalf("%v: %v", s, err)
	}
	for _, f := range description.Fields {
		if f.DataTypeOID == pgtype.NumericOID {
			modifiers = append(modifiers, f.TypeModifier)
		}
	}
	return modifiers
}

// messages keeps each CopyData message.
type messages []string

func (m *messages) Write(b []byte) (int, error) {
	*m = append(*m, fmt.Sprintf("%q", b))
	return len(b), nil
}

// agree fails the test unless both give the same answer.
func (p *pair) agree(s statement) {
	p.t.Helper()
	if got, want := p.run(p.sluice, s), p.run(p.plain, s); !got.equals(want) {
		p.t.Errorf("%v\nSluice:     %v\nPostgreSQL: %v", s, got, want)
	}
}
