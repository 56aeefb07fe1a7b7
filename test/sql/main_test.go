// Package sql_test runs scripts on a cluster and on one plain PostgreSQL, and wants the same answers.
//
// A script in testdata has a statement on each line; a line that starts with a space continues it.
// A statement may be preceded by:
//
//	sluice:    run it on the cluster only
//	refused:   the cluster must refuse it with 0A000 and a hint
//	ordered:   compare the rows in order, as for any statement that has ORDER BY outside parentheses
//	error:     it must fail, in the same way
//	undone:    it may fail or not, and is rolled back unless a transaction is open
//	lone:      PostgreSQL too runs it outside a transaction block, so its claims are not audited
//
// "with a|b" at its end gives parameters.
package sql_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/test/claims"
	"github.com/sluicedb/sluice/test/plainpg"
	"github.com/sluicedb/sluice/test/testcluster"
)

var cluster *testcluster.Cluster

func TestMain(m *testing.M) {
	testcluster.Main(m, &cluster, testcluster.Options{Shards: 4, Gateways: 1})
}

// TestScripts also runs the scripts that SLUICE_SQL_SCRIPTS matches, which is how to check a benchmark's queries.
func TestScripts(t *testing.T) {
	scripts, _ := filepath.Glob("testdata/*.sql")
	extra, _ := filepath.Glob(os.Getenv("SLUICE_SQL_SCRIPTS"))
	dsn := plainpg.Start(t)
	for _, path := range append(scripts, extra...) {
		name := strings.TrimSuffix(filepath.Base(path), ".sql")
		t.Run(name, func(t *testing.T) {
			plain, err := pgconn.Connect(t.Context(), dsn)
			if err != nil {
				t.Fatal(err)
			}
			defer plain.Close(t.Context())
			p := pair{t, cluster.Connect(t, 0).PgConn(), plain, claims.NewAuditor(t, cluster, 4)}
			for _, line := range append([]string{"CREATE SCHEMA " + name, "SET search_path = " + name}, readScript(t, path)...) {
				p.check(line)
			}
		})
	}
}

func readScript(t *testing.T, path string) []string {
	text, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	lines := strings.Split(strings.ReplaceAll(string(text), "\n ", " "), "\n")
	return slices.DeleteFunc(lines, func(line string) bool { return line == "" || strings.HasPrefix(line, "--") })
}

type pair struct {
	t             *testing.T
	sluice, plain *pgconn.PgConn
	auditor       *claims.Auditor
}

var (
	directive   = regexp.MustCompile(`^(?:(sluice|refused|ordered|error|undone|lone): )?(.*?)(?: with ([^ ]+))?$`)
	parenthesis = regexp.MustCompile(`\([^()]*\)`)
)

func (p pair) check(line string) {
	parts := directive.FindStringSubmatch(line)
	mode, sql := parts[1], parts[2]
	var params [][]byte
	if parts[3] != "" {
		params = bytes.Split([]byte(parts[3]), []byte("|"))
	}
	outer := sql
	for parenthesis.MatchString(outer) {
		outer = parenthesis.ReplaceAllString(outer, "")
	}
	ordered := mode == "ordered" || strings.Contains(outer, "ORDER BY")
	if mode == "undone" && p.sluice.TxStatus() == 'I' {
		p.check("BEGIN")
		defer p.check("ROLLBACK")
	}
	began := time.Now()
	got, err := p.run(p.sluice, sql, params, ordered)
	if testing.Verbose() {
		p.t.Logf("%v %.60s => %.60s", time.Since(began).Round(time.Millisecond), sql, got)
	}
	switch e, _ := errors.AsType[*pgconn.PgError](err); mode {
	case "sluice":
		if err != nil {
			p.t.Errorf("%s\n%v", sql, err)
		}
	case "refused":
		if e == nil || e.Code != "0A000" || e.Hint == "" {
			p.t.Errorf("%s\nwas not refused: %s", sql, got)
		}
	default:
		var want string
		var plainErr error
		if run := func() { want, plainErr = p.run(p.plain, sql, params, ordered) }; mode == "error" || mode == "undone" || mode == "lone" {
			run()
		} else {
			p.auditor.Watch(p.plain, sql, run)
		}
		if got != want || mode != "undone" && (plainErr != nil) != (mode == "error") {
			p.t.Errorf("%s\ngot:  %.600s\nwant: %.600s", sql, got, want)
		}
	}
}

// run returns all that a client can see of a statement's result, as text.
func (p pair) run(conn *pgconn.PgConn, sql string, params [][]byte, ordered bool) (string, error) {
	var result pgconn.Result
	switch ctx := p.t.Context(); {
	case strings.HasPrefix(sql, "COPY"):
		var out bytes.Buffer
		result.CommandTag, result.Err = conn.CopyTo(ctx, &out, sql)
		for line := range bytes.Lines(out.Bytes()) {
			result.Rows = append(result.Rows, [][]byte{line})
		}
	case params != nil:
		result = *conn.ExecParams(ctx, sql, params, nil, nil, nil).Read()
	default:
		results, err := conn.Exec(ctx, sql).ReadAll()
		if len(results) > 0 {
			result = *results[len(results)-1]
		}
		result.Err = err
	}
	if e, ok := errors.AsType[*pgconn.PgError](result.Err); ok {
		if e.Code == "0A000" || e.Code == "XX000" {
			return e.Error() + " " + e.Detail, e
		}
		return fmt.Sprintf("%s at %d", e, e.Position), e
	} else if result.Err != nil {
		p.t.Fatalf("%s: %v", sql, result.Err)
	}
	var columns, rows []string
	for _, f := range result.FieldDescriptions {
		columns = append(columns, fmt.Sprint(f.Name, ":", min(f.DataTypeOID, 16384)))
	}
	for _, row := range result.Rows {
		for i, value := range row {
			if value == nil {
				row[i] = []byte(`\N`)
			}
		}
		rows = append(rows, string(bytes.Join(row, []byte("|"))))
	}
	if !ordered {
		slices.Sort(rows)
	}
	return fmt.Sprintf("%s %v %q", result.CommandTag, columns, rows), nil
}
