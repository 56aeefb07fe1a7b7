package session

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestARejectLimitIsForAllShardsTogether(t *testing.T) {
	c := connect(t, 0)
	if c.Int("show server_version_num") < 180000 {
		t.Skip("REJECT_LIMIT is new in PostgreSQL 18")
	}
	distribute(t, "readings", "k int, n int")
	input := "k\tn\n" + repeat(30, "", "%d\tbad\n%[1]d\t1\n")
	for options, want := range map[string]string{
		"reject_limit 29)":                       "22P02 0",
		"reject_limit 29, log_verbosity silent)": "22P02 0",
		"reject_limit 30)":                       " 30",
		"reject_limit 30) where k < 5":           " 5",
		"reject_limit 29) where k < 5":           "22P02 0",

		"reject_limit 29, log_verbosity verbose) where k < 5": "22P02 0",
		"reject_limit 30, log_verbosity verbose) where k < 5": " 5",
		"reject_limit 29, log_verbosity silent) where k < 5":  "0A000 0",
		"reject_limit 55, log_verbosity silent) where k < 5":  " 5",
	} {
		c.Run("delete from readings")
		_, err := c.PgConn().CopyFrom(t.Context(), strings.NewReader(input), "copy readings from stdin (header, on_error ignore, "+options)
		if got := fmt.Sprint(testcluster.SQLState(err), " ", c.Run("select count(*) from readings")); got != want {
			t.Errorf("%s: got %q, want %q", options, got, want)
		}
	}
}
