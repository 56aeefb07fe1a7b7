// Package schema_test checks DDL, distribution, roles and backups on a real cluster.
package schema_test

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/test/testcluster"
)

var cluster *testcluster.Cluster

func TestMain(m *testing.M) { testcluster.Main(m, &cluster, testcluster.Options{}) }

// session is a connection that fails its test on any surprise.
type session struct {
	t    *testing.T
	conn *pgconn.PgConn
}

// schemaOf names the schema that a test has to itself.
func schemaOf(t *testing.T) string {
	return strings.ToLower(strings.NewReplacer("/", "_", "Test", "t_").Replace(t.Name()))
}

// begin makes the test's schema, and returns a session in it on gateway 0.
func begin(t *testing.T) session {
	s := open(t, 0)
	s.ok("CREATE SCHEMA " + schemaOf(t))
	return s
}

func open(t *testing.T, gateway int) session {
	s := session{t, cluster.Connect(t, gateway).PgConn()}
	s.ok("SET search_path = " + schemaOf(t))
	return s
}

// dsn returns a cluster's connection string, for another role if one is given.
func dsn(t *testing.T, c *testcluster.Cluster, gateway int, role *url.Userinfo) string {
	u, err := url.Parse(c.Connect(t, gateway).Config().ConnString())
	if err != nil {
		t.Fatal(err)
	}
	if role != nil {
		u.User = role
	}
	return u.String()
}

// run returns the last result's rows as "a|b; c|d", or its tag if it has no columns.
func (s session) run(sql string) (string, error) {
	results, err := s.conn.Exec(s.t.Context(), sql).ReadAll()
	if err != nil || len(results) == 0 {
		return "", err
	}
	last := results[len(results)-1]
	if len(last.FieldDescriptions) == 0 {
		return last.CommandTag.String(), nil
	}
	rows := make([]string, len(last.Rows))
	for i, row := range last.Rows {
		rows[i] = strings.Trim(strings.ReplaceAll(fmt.Sprintf("%q", row), `" "`, "|"), `[]"`)
	}
	return strings.Join(rows, "; "), nil
}

func (s session) ok(statements ...string) (last string) {
	s.t.Helper()
	for _, sql := range statements {
		var err error
		if last, err = s.run(sql); err != nil {
			s.t.Fatalf("%s: %v", sql, err)
		}
	}
	return last
}

func (s session) want(sql, want string) {
	s.t.Helper()
	if got := s.ok(sql); got != want {
		s.t.Errorf("%s\n got %s\nwant %s", sql, got, want)
	}
}

func (s session) fails(code string, statements ...string) {
	s.t.Helper()
	for _, sql := range statements {
		got, err := s.run(sql)
		if e, ok := errors.AsType[*pgconn.PgError](err); !ok || e.Code != code || code == "0A000" && e.Hint == "" {
			s.t.Errorf("%s: got %q, %v; want SQLSTATE %s", sql, got, err, code)
		}
	}
}

func (s session) refuses(statements ...string) {
	s.t.Helper()
	s.fails("0A000", statements...)
}

// placed checks that the table has the keys 1 to n once each, and each on the shard that a lookup goes to.
func (s session) placed(table, key string, n int) {
	s.t.Helper()
	s.want(fmt.Sprintf("SELECT count(*), count(DISTINCT %s) FROM %s", key, table), fmt.Sprintf("%d|%d", n, n))
	for k := 1; k <= n; k += 1 + n/100 {
		s.want(fmt.Sprintf("SELECT count(*) FROM %s WHERE %s = %d", table, key, k), "1")
	}
}

// tool runs a program, and returns its output.
func tool(t *testing.T, env []string, name string, args ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), name, args...)
	cmd.Env = append(os.Environ(), env...)
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", name, err, out)
	}
	return string(out)
}
