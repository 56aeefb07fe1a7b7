package schema_test

import (
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestCitextKeysThatDifferInCaseShareAShard(t *testing.T) {
	s := testcluster.Start(t, testcluster.Options{Shards: 4, Gateways: 1}).Session(t, 0)
	s.Run(`CREATE EXTENSION citext; CREATE DOMAIN address AS citext;
		CREATE TABLE members (mail citext COLLATE "C" PRIMARY KEY, n int); INSERT INTO members SELECT 'Moved' || n, n FROM generate_series(1, 8) n;
		CREATE TABLE posts (mail address REFERENCES members); SELECT create_distributed_table('members', 'mail'), create_distributed_table('posts', 'mail')`)
	s.Run("INSERT INTO members SELECT 'Élan' || n, n FROM generate_series(1, 8) n")
	_, err := s.PgConn().CopyFrom(t.Context(), strings.NewReader("Copied\t1\nÇa\t1\nΩmega\t1\n"), "COPY members FROM STDIN")
	testcluster.Check(t, err)
	s.Run("INSERT INTO members VALUES ('Plain', 1), ('Ĉiu', 1), ('İz', 1)")
	for _, mail := range []string{"MOVED1", "moved2", "mOVED3", "éLAN1", "éLAN2", "élan3", "COPIED", "çA", "ωMEGA", "pLAIN", "ĉIU", "iZ"} {
		s.Fails("23505", "INSERT INTO members VALUES ('"+mail+"')")
		s.Run("INSERT INTO posts VALUES ('%s')", mail)
		if n := testcluster.Value[int](t, s.Conn, "SELECT count(*) FROM members JOIN posts USING (mail) WHERE members.mail = $1", mail); n != 1 {
			t.Errorf("%s has %d posts", mail, n)
		}
	}
	s.Want("0", "SELECT count(*) FROM members WHERE mail = 'PLAIN'::text")
	if plan, shard := s.Run("EXPLAIN SELECT * FROM members WHERE mail = 'PLAIN'"), s.Run("SELECT sluice.shard_of('Plain'::citext)"); !strings.Contains(plan, "Run on shard "+shard) {
		t.Errorf("the key is on shard %s, but:\n%s", shard, plan)
	}

	s.Run("DROP TABLE posts")
	s.Fails("0A000", "ALTER TABLE members ALTER mail TYPE text")
	s.Run("DROP TABLE members; DROP EXTENSION citext CASCADE")
	s.Want("0", "SELECT count(*) FROM pg_proc WHERE proname = 'shard_of' AND proargtypes[0] >= 16384")
}
