package sql_test

import (
	"encoding/binary"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestAnArrayOfADomainIsNotCutAsAParameterOrADefault(t *testing.T) {
	s := cluster.Session(t, 0)
	s.RunEach("CREATE SCHEMA uncut", "SET search_path = uncut", "CREATE DOMAIN country AS varchar(2)",
		"CREATE TABLE shop (id serial, n int, a country[]); SELECT create_distributed_table('shop', 'id')",
		"CREATE TABLE zone (n int, a country[] DEFAULT ARRAY[repeat('a', current_setting('uncut.n')::int) || left(random()::text, 0)]); SELECT create_reference_table('zone')")
	defer s.Run("DROP SCHEMA uncut CASCADE")
	const text, textArray = 25, 1009
	// A binary array names its elements' type, which is the domain unless the client has declared another.
	for declared, element := range map[uint32]int{0: s.Int("SELECT 'country'::regtype::oid::int8"), textArray: text} {
		for _, sql := range []string{"INSERT INTO shop (a) VALUES ($1)", "INSERT INTO shop (n, a) SELECT 1, $1", "INSERT INTO shop (id, a) SELECT id + 1, $1 FROM shop"} {
			for value, want := range map[string]string{"AT": "", "AUT": "22001"} {
				var array []byte
				for _, n := range []int{1, 0, element, 1, 1, len(value)} {
					array = binary.BigEndian.AppendUint32(array, uint32(n))
				}
				err := s.PgConn().ExecParams(t.Context(), sql, [][]byte{append(array, value...)}, []uint32{declared}, []int16{1}, nil).Read().Err
				if got := testcluster.SQLState(err); got != want {
					t.Errorf("%s with %s of type %d: %v", sql, value, declared, err)
				}
			}
		}
	}
	for length, want := range map[int]string{2: "", 3: "22001"} {
		s.Run("SET uncut.n = %d", length)
		if _, err := s.PgConn().CopyFrom(t.Context(), strings.NewReader("1\n"), "COPY zone (n) FROM STDIN"); testcluster.SQLState(err) != want {
			t.Errorf("COPY with a default of %d letters: %v", length, err)
		}
	}
}
