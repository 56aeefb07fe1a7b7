// Package schema_test checks DDL, distribution, roles and backups on a real cluster.
package schema_test

import (
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

var cluster *testcluster.Cluster

func TestMain(m *testing.M) { testcluster.Main(m, &cluster, testcluster.Options{}) }

type session struct{ testcluster.Session }

// schemaOf names the schema that a test has to itself. It stays, and a bare name in a function
// may mean a table of any schema. So a table t should be distributed, by k.
func schemaOf(t *testing.T) string {
	return strings.ToLower(strings.NewReplacer("/", "_", "Test", "t_").Replace(t.Name()))
}

// begin makes the test's schema, and returns a session in it on gateway 0.
func begin(t *testing.T) session {
	s := open(t, 0)
	s.RunEach("CREATE SCHEMA " + schemaOf(t))
	return s
}

func open(t *testing.T, gateway int) session {
	s := session{cluster.Session(t, gateway)}
	s.RunEach("SET search_path = " + schemaOf(t))
	return s
}

// dsn returns a cluster's connection string, for another role if one is given.
func dsn(t *testing.T, c *testcluster.Cluster, gateway int, role *url.Userinfo) string {
	u, err := url.Parse(c.DSNs()[gateway])
	if err != nil {
		t.Fatal(err)
	}
	if role != nil {
		u.User = role
	}
	return u.String()
}

func (s session) refuses(statements ...string) {
	s.T.Helper()
	s.Fails("0A000", statements...)
}

// placed checks that the table has the keys 1 to n once each, and each on the shard that a lookup goes to.
func (s session) placed(table, key string, n int) {
	s.T.Helper()
	s.Want(fmt.Sprintf("%d|%d", n, n), fmt.Sprintf("SELECT count(*), count(DISTINCT %s) FROM %s", key, table))
	for k := 1; k <= n; k += 1 + n/100 {
		s.Want("1", fmt.Sprintf("SELECT count(*) FROM %s WHERE %s = %d", table, key, k))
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
