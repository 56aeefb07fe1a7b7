package backup

import (
	"net/url"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

// dialAs logs in with the password p at a connection string's address.
func dialAs(t *testing.T, dsn, role string) testcluster.Session {
	u, err := url.Parse(dsn)
	testcluster.Check(t, err)
	u.User = url.UserPassword(role, "p")
	return testcluster.Dial(t, u.String())
}

func TestARestoreNeedsNoRoleNamedSluice(t *testing.T) {
	c := start(t, 2, 1)
	conn := c.Session(t, 0)
	conn.RunEach(createNotes, addNotes, "CREATE ROLE admin LOGIN CREATEROLE PASSWORD 'p' IN ROLE sluice")
	// From PostgreSQL 16 on, no client has the right to rename that role.
	for shard := range 2 {
		testcluster.Dial(t, c.SocketDSN(c.Primary(t, shard))).Run("ALTER ROLE sluice RENAME TO owner")
	}
	c.awaitPoint(t)
	_, output, err := c.tryRestore(t, "latest", 1)
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	dialAs(t, restored.FindStringSubmatch(output)[2], "admin").Want("100", countNotes)
}

func TestTheDefaultRoleMakesAndManagesItsMembers(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1})
	conn := c.Session(t, 0)
	conn.RunEach(createNotes, addNotes, "CREATE ROLE app", "GRANT app TO sluice", `CREATE ROLE "Back up" LOGIN BYPASSRLS IN ROLE app, sluice`,
		`ALTER ROLE "Back up" PASSWORD 'p'`, "CREATE ROLE later", "GRANT later TO sluice")
	dialAs(t, c.DSNs()[0], "Back up").Want("100|t|t", "SELECT count(*), pg_has_role('app', 'USAGE'), pg_has_role('later', 'USAGE') FROM notes")
	conn.Fails("0LP01", "CREATE ROLE circle IN ROLE sluice ROLE sluice")
	conn.Run("CREATE ROLE plain LOGIN PASSWORD 'p'")
	dialAs(t, c.DSNs()[0], "plain").Fails("42501", "CREATE ROLE other IN ROLE sluice")
	if conn.Int("SHOW server_version_num") >= 160000 {
		conn.Run("CREATE ROLE admin LOGIN CREATEROLE PASSWORD 'p'")
		dialAs(t, c.DSNs()[0], "admin").Fails("42501", "CREATE ROLE other IN ROLE sluice")
	}
	conn.Run(`DROP ROLE "Back up"`)
}
