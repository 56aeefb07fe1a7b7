package backup

import (
	"net/url"
	"os"
	"os/exec"
	"regexp"
	"testing"

	"github.com/sluicedb/sluice/test/plainpg"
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

// It runs the manual's own commands.
func TestMovingInFromOnePostgreSQL(t *testing.T) {
	manual, err := os.ReadFile("../../docs/backup.md")
	testcluster.Check(t, err)
	commands := regexp.MustCompile("(?s)## Moving in.*?```sh\n(.*?)```").FindSubmatch(manual)[1]
	c, old := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1}), plainpg.Start(t)
	testcluster.Dial(t, old).RunEach("CREATE ROLE reader LOGIN PASSWORD 'p'", `CREATE ROLE "the ""old"" owner"`,
		"ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT SELECT ON TABLES TO reader",
		`ALTER DEFAULT PRIVILEGES FOR ROLE "the ""old"" owner" GRANT USAGE ON SEQUENCES TO reader`,
		"CREATE TABLE users (id int PRIMARY KEY); CREATE TABLE contacts (user_id int REFERENCES users); CREATE TABLE notes (note text)",
		"INSERT INTO users SELECT generate_series(1, 10); INSERT INTO contacts TABLE users",
		"INSERT INTO notes VALUES ('ALTER DEFAULT PRIVILEGES FOR ROLE x stays')",
		"CREATE MATERIALIZED VIEW totals AS SELECT count(*) FROM contacts")
	move := exec.CommandContext(t.Context(), "bash", "-eo", "pipefail", "-c", string(commands))
	move.Env = append(os.Environ(), "OLD="+old, "NEW="+c.DSNs()[0], "PATH="+os.Getenv("SLUICE_PG_BIN")+":"+os.Getenv("PATH"))
	if out, err := move.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	c.Session(t, 0).Run("CREATE TABLE later AS SELECT 1")
	dialAs(t, c.DSNs()[0], "reader").Want("10|1|ALTER DEFAULT PRIVILEGES FOR ROLE x stays", "SELECT * FROM totals, later, notes")
}
