package profiles_test

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestDatabaseSettingsAreDefaultsAndSurviveADump(t *testing.T) {
	options := testcluster.Options{Shards: 2, Gateways: 1}
	source, target := testcluster.Start(t, options), testcluster.Start(t, options)
	const shown = "SHOW transaction_isolation; SHOW timezone; SHOW work_mem; SHOW search_path"
	admin := source.Session(t, 0)
	admin.RunEach("ALTER DATABASE sluice SET default_transaction_isolation = 'read committed'",
		"ALTER DATABASE sluice SET timezone = 'Africa/Cairo'", `ALTER DATABASE sluice SET search_path = "it's", public`,
		"ALTER DATABASE sluice SET work_mem = '3MB'", "ALTER DATABASE sluice RESET work_mem",
		"BEGIN; ALTER DATABASE sluice SET work_mem = '4MB'; ROLLBACK",
		"DROP SCHEMA public; CREATE SCHEMA public", "CREATE TABLE kept (id int)")
	admin.Want("repeatable read; UTC; 16MB; public", shown)
	source.Session(t, 0).Want("read committed; Africa/Cairo; 16MB; public", shown) // the role's own search path wins

	admin.Fails("22023", "ALTER DATABASE sluice SET default_transaction_isolation = strict")
	admin.Fails("22023", "ALTER DATABASE sluice SET timezone = 'Nowhere'")
	admin.Fails("42501", "DO 'BEGIN CREATE TABLE x (); ALTER DATABASE sluice SET work_mem = 99; END'")
	admin.RunEach("CREATE ROLE guest ROLE sluice", "SET ROLE guest")
	admin.Fails("42501", "ALTER DATABASE sluice RESET ALL", `SECURITY LABEL FOR sluice ON SCHEMA public IS 'database settings ["work_mem=99"]'`)

	dump := filepath.Join(t.TempDir(), "dump.sql")
	for _, command := range [][]string{
		{"pg_dump", "-f", dump, source.DSNs()[0]},
		{"psql", "-Xq", "-v", "ON_ERROR_STOP=1", "-f", dump, target.DSNs()[0]},
	} {
		if out, err := exec.CommandContext(t.Context(), command[0], command[1:]...).CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", command[0], err, out)
		}
	}
	target.Session(t, 0).Run("ALTER ROLE sluice RESET search_path")
	target.Session(t, 0).Want(`read committed; Africa/Cairo; 16MB; "it's", public`, shown)
	target.Session(t, 0).Run("ALTER DATABASE sluice RESET ALL")
	target.Session(t, 0).Want(`repeatable read; UTC; 16MB; "$user", public; 0`, shown+"; SELECT count(*) FROM pg_seclabel")
}
