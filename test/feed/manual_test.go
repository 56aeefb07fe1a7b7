package feed_test

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/plainpg"
	"github.com/sluicedb/sluice/test/testcluster"
)

func TestTheManualsSubscriberFollows(t *testing.T) {
	page, err := os.ReadFile("../../docs/feed.md")
	testcluster.Check(t, err)
	blocks := regexp.MustCompile("(?s)```sql\n(.*?)```").FindAllStringSubmatch(string(page), -1)
	s, replica := fresh(t), testcluster.Dial(t, plainpg.Start(t))
	s.RunEach("GRANT USAGE ON SCHEMA public TO PUBLIC", blocks[0][1])
	replica.RunEach(strings.Split(strings.Replace(blocks[1][1], "gateway-0,gateway-1", fmt.Sprint(s.Config().Host, " port=", s.Config().Port), 1), ";")...)
	const all = "SELECT * FROM events ORDER BY id"
	replica.Await("1|opening night; 2|matinee", all)
	for range 5 { // some of which move a row to another shard
		s.Run("UPDATE events SET id = id + 2, name = name || '!'")
	}
	replica.Await("11|opening night!!!!!; 12|matinee!!!!!", all)
	replica.Run("DROP SUBSCRIPTION warehouse")
	s.RunEach("DROP PUBLICATION warehouse", "DROP TABLE events", "DROP ROLE feeder")
}
