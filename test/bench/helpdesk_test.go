package bench_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/plainpg"
	"github.com/sluicedb/sluice/test/testcluster"
)

const smallDesk = "helpdesk --customers 100 --sessions 8 --warmup 0s "

//test:planted
func TestTheHelpdeskCatchesPlantedBugs(t *testing.T) {
	dsn := plainpg.Start(t)
	for _, bug := range []struct{ name, when, body, want string }{
		{"a comment is lost", "AFTER INSERT ON desk_comments", "DELETE FROM desk_comments WHERE comment_id = NEW.comment_id", "not shown"},
		{"an agent keeps a ticket", "BEFORE UPDATE ON desk_agents", "NEW.assigned := greatest(NEW.assigned, OLD.assigned)", "count in agent"},
		{"a version stays", "BEFORE UPDATE ON desk_tickets", "NEW.version := least(NEW.version, 1)", "saves were acknowledged"},
	} {
		t.Run(bug.name, func(t *testing.T) {
			testcluster.Lengthen(t, func(factor int) error {
				if out, err := run(t, smallDesk+"--step prepare", "--dsn", dsn); err != nil {
					t.Fatal(err, out)
				}
				s := testcluster.Dial(t, dsn)
				s.Run("CREATE FUNCTION bug() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN " + bug.body +
					"; RETURN NEW; END $$; CREATE TRIGGER bug " + bug.when + " FOR EACH ROW EXECUTE FUNCTION bug()")
				defer s.Run("DROP FUNCTION bug CASCADE")
				out, err := run(t, smallDesk+"--step run", "--dsn", dsn, seconds(factor))
				if err == nil || !strings.Contains(out, bug.want) {
					return fmt.Errorf("got %s, without %q:\n%s", fmt.Sprint(err), bug.want, out)
				}
				return nil
			})
		})
	}
}

//test:load
func TestTheHelpdeskOnACluster(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Shards: 3})
	for _, flags := range []string{"", "--literal --repeatable-read"} {
		testcluster.Lengthen(t, func(factor int) error {
			if mustRun(t, smallDesk+flags, "--dir="+cluster.Dir, seconds(factor)).Summarize().Total.Statements == 0 {
				return errors.New("it did nothing")
			}
			return nil
		})
	}
}
