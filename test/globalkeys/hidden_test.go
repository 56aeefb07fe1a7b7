package globalkeys_test

import (
	"fmt"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestAShardRefusesToCommitUncheckedKeys(t *testing.T) {
	s := newScene(t, testcluster.Options{})
	club := s.clubOn(1)
	s.Run("INSERT INTO members VALUES (%d, 'a')", club)
	for _, end := range []string{"COMMIT", "PREPARE TRANSACTION 'x'", "SET CONSTRAINTS ALL IMMEDIATE", "DO 'BEGIN SET CONSTRAINTS ALL IMMEDIATE; END'; COMMIT"} {
		s.superuser(1).Fails("0A000", "BEGIN; SET LOCAL session_replication_role = replica; DELETE FROM public.members; "+end)
	}
	// Notes that the gateway misses stop its commit too, at the home or at a participant.
	s.RunEach(`CREATE FUNCTION sneak(c int) RETURNS void LANGUAGE sql AS $$INSERT INTO members VALUES (c, 'a')$$`)
	s.superuser(2).RunEach("ALTER FUNCTION public.sneak SET sluice.key_round = 7")
	s.Fails("0A000", fmt.Sprintf("SELECT sneak(%d)", s.clubOn(2)), fmt.Sprintf("INSERT INTO members VALUES (%d); SELECT sneak(%d)", club, s.clubOn(2)))
	s.Want("1", "SELECT count(*) FROM members")
	s.audit()
}

func TestNoRoleReachesTheEntries(t *testing.T) {
	s := newScene(t, testcluster.Options{})
	s.Run("INSERT INTO members VALUES (%d, 'a')", s.clubOn(1))
	entries := s.Run("SELECT min(relname) FROM pg_class WHERE relname ^@ 'entries_' AND relkind = 'r'")
	s.Fails("42501", "TABLE sluice.key_notes", "DELETE FROM sluice."+entries, "DROP TABLE sluice."+entries)
	s.Run("ALTER TABLE members DISABLE TRIGGER ALL")                                                     // which leaves the hidden ones on
	s.Want("t", "SELECT sum(pg_total_relation_size(schemaname || '.' || tablename)) > 0 FROM pg_tables") // as tools ask
	for _, call := range []string{
		"pg_sluice.note('', 1, '', '', '', NULL)", "sluice.take_key_notes(false, '')", "sluice." + entries + "_claim('{}', '{}', '')",
		"sluice." + entries + "_release('{}', '{}', '')",
		"sluice.reserve_keys('', '{}', '{}', true, '')", "sluice.hold_keys('', '{}', '{}', '')", "sluice.set_key_triggers('members', '', '', '[]', '')",
		"sluice." + entries + "_find('{}', '')", "sluice.change_ranges('', true, '[]', '')",
		"sluice.watch_reference('members', '', '', '[]', '')", "sluice.run_for_key('members', '', '[]', '')", "sluice.make_runners()",
		"sluice.empty_keys('{}', '')", "sluice.evicted_tables('')", "sluice.take_evicted('public.members', '', '', 0, '')", "sluice.store_evicted('[]', '')",
		"sluice.offer_rows(1, ARRAY[1], '')", "pg_sluice.imaged_row('', 1)", "pg_sluice.watch_shard_keys(NULL)",
		"sluice.forget_key('', '')", "sluice.watch_key('members', '', '', '[]', '', '')", "sluice.note_rows('members', '', 1, '', '')", "sluice.allow_for_strays()",
	} {
		s.superuser(0).Fails("42501", "SET SESSION AUTHORIZATION sluice; SELECT "+call)
	}
	// An owner may drop any trigger, and gets it back.
	for range 2 {
		s.Run(`DROP TRIGGER "%s" ON members`, s.Run("SELECT tgname FROM pg_trigger WHERE tgname ~ '^Key.*insert$' ORDER BY oid LIMIT 1"))
	}
	s.Fails("23505", fmt.Sprintf("INSERT INTO members VALUES (%d, 'a')", s.clubOn(2)))
	s.audit()
}

func TestAViolationIsTheSameOnAnyShard(t *testing.T) {
	s := newScene(t, testcluster.Options{})
	near, far := s.clubOn(1), s.clubOn(2)
	s.RunEach("CREATE UNIQUE INDEX odd ON members ((visits + 1), length(email), visits)", "CREATE ROLE clerk", "GRANT clerk TO sluice", "GRANT INSERT ON members TO clerk")
	s.Run("INSERT INTO members VALUES (%d, 'a', 1, 1)", near)
	for _, grant := range []string{
		"SELECT", "GRANT SELECT (email) ON members TO clerk", "GRANT SELECT ON members TO clerk",
		"ALTER TABLE members ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON members USING (false) WITH CHECK (true)",
	} {
		s.RunEach("RESET ROLE", grant, "SET ROLE clerk")
		for _, values := range []string{"'A', 2, 2", "'b', 1, 2", "'b', 2, 1"} {
			violation := func(club int) pgconn.PgError {
				_, err := s.Try("INSERT INTO members VALUES (%d, %s)", club, values)
				e := testcluster.WantError(t, err, "23505")
				e.File, e.Line, e.Routine = "", 0, ""
				return e
			}
			if got, want := violation(far), violation(near); got != want {
				t.Errorf("after %s:\n got %#v\nwant %#v", grant, got, want)
			}
		}
	}
}

func TestADumpHasOnlyTheUsersSchema(t *testing.T) {
	s := newScene(t, testcluster.Options{Gateways: 1})
	s.RunEach("INSERT INTO members SELECT g, 'm' || g FROM generate_series(1, 50) g")
	tool := func(input string, args ...string) string {
		cmd := exec.CommandContext(t.Context(), args[0], args[1:]...)
		cmd.Stdin = strings.NewReader(input)
		out, err := cmd.CombinedOutput()
		if err != nil || regexp.MustCompile(`pg_sluice|Key_sluice|entries_|key_notes`).Match(out) {
			t.Fatalf("%s: %v\n%s", args[0], err, out)
		}
		return string(out)
	}
	tool("\\d+ members\n\\dn\n\\d\nVACUUM ANALYZE;", "psql", "-X", s.cluster.DSNs()[0])
	target := testcluster.Start(t, testcluster.Options{Shards: 2, Gateways: 1})
	tool(tool("", "pg_dump", s.cluster.DSNs()[0]), "psql", "-Xq", "-v", "ON_ERROR_STOP=1", target.DSNs()[0])
	scene{target.Session(t, 0), target}.audit()
}

func TestARefusedPlacementNamesAllItsObstacles(t *testing.T) {
	s := newScene(t, testcluster.Options{Shards: 2, Gateways: 1})
	s.RunEach("CREATE TABLE odd (k int, a oid UNIQUE, b numeric[] UNIQUE)")
	_, err := s.Try("SELECT create_distributed_table('odd', 'k')")
	if e := testcluster.WantError(t, err, "0A000"); !strings.Contains(e.Message, "odd_a_key") || !strings.Contains(e.Detail, "odd_b_key") {
		t.Errorf("got %q and %q", e.Message, e.Detail)
	}
}
