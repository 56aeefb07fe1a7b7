// Package bench_test runs the scenarios of `sluice bench` briefly, and checks what they report.
package bench_test

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/tools/bench"
	"github.com/sluicedb/sluice/internal/tools/bench/drive"
	"github.com/sluicedb/sluice/test/plainpg"
	"github.com/sluicedb/sluice/test/testcluster"
)

const smallSale = "pellbrook --scale 0.0002 --export-rate 5000 --audit-every 300ms --sessions 15 --rate 600 "

// run runs `sluice bench` with the given words, and returns what it printed.
func run(t *testing.T, line string, more ...string) (string, error) {
	t.Helper()
	var out bytes.Buffer
	cmd := bench.Command()
	cmd.SilenceUsage = true
	cmd.SetOut(&out)
	cmd.SetErr(&out)
	cmd.SetArgs(append(strings.Fields(line), more...))
	err := cmd.ExecuteContext(t.Context())
	return out.String(), err
}

func mustRun(t *testing.T, line string, more ...string) *drive.Report {
	t.Helper()
	file := filepath.Join(t.TempDir(), "report.json")
	if out, err := run(t, line, append(more, "--json", file)...); err != nil {
		t.Fatalf("%s: %v\n%s", line, err, out)
	}
	report, err := drive.ReadReport(file)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

// Each trigger makes one PostgreSQL misbehave in a way that only one of the job's checks can see.
//
//test:planted
func TestTheSaleCatchesPlantedBugs(t *testing.T) {
	dsn := plainpg.Start(t)
	for _, bug := range []struct{ name, when, body, want string }{
		{"an order is lost", "AFTER INSERT ON orders", "DELETE FROM orders WHERE account_id = NEW.account_id AND order_id = NEW.order_id", "lacks its orders"},
		{"a seller is not paid", "BEFORE UPDATE ON accounts", "NEW.balance := least(NEW.balance, OLD.balance)", "summed the balances"},
		{"a sold listing stays open", "BEFORE UPDATE ON listings", "NEW.status := replace(NEW.status, 'sold', 'open')", "is open"},
		{"a hold is not marked", "BEFORE UPDATE ON listings", "NEW.status := replace(NEW.status, 'held', 'open')", "held twice"},
	} {
		t.Run(bug.name, func(t *testing.T) {
			testcluster.Lengthen(t, func(factor int) error {
				if out, err := run(t, smallSale+"--step prepare", "--dsn", dsn); err != nil {
					t.Fatal(err, out)
				}
				s := testcluster.Dial(t, dsn)
				s.Run("CREATE FUNCTION bug() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN " + bug.body +
					"; RETURN NEW; END $$; CREATE TRIGGER bug " + bug.when + " FOR EACH ROW EXECUTE FUNCTION bug()")
				defer s.Run("DROP FUNCTION bug CASCADE")
				out, err := run(t, smallSale+"--step run --warmup 0s --rate 200 --exports 0 --seed 1", "--dsn", dsn, seconds(factor))
				if err == nil || !strings.Contains(out, bug.want) {
					return fmt.Errorf("got %s, without %q:\n%s", fmt.Sprint(err), bug.want, out)
				}
				return nil
			})
		})
	}
}

//test:load
func TestOnACluster(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Shards: 3})
	dir := "--dir=" + cluster.Dir

	t.Run("two processes share a sale in which a gateway and a primary die", func(t *testing.T) {
		testcluster.Lengthen(t, func(factor int) error { return sellWhileNodesDie(t, cluster, factor) })
	})

	for _, scenario := range []string{"point --literal", "write", "transfer --span 3 --pipelined --skew 0.9 --random-order",
		"export --form ordered", "copy --batch 1000", "aggregate", "connect", "migrate --beside 3"} {
		t.Run(scenario, func(t *testing.T) { doesWork(t, scenario+" --rows 5000", dir) })
	}
	// The second run of each meets what the first has left.
	for _, scenario := range []string{"notify", "feed", "feed", "queue --jobs 100", "queue --jobs 100"} {
		t.Run(scenario, func(t *testing.T) { doesWork(t, scenario, dir) })
	}
}

func doesWork(t *testing.T, scenario, dir string) {
	t.Helper()
	testcluster.Lengthen(t, func(factor int) error {
		if total := mustRun(t, scenario+" --sessions 2 --warmup 0s", dir, seconds(factor)).Summarize().Total; total.Statements+total.Rows == 0 {
			return errors.New("it did nothing")
		}
		return nil
	})
}

//test:planted
func TestTheQueueCatchesPlantedBugs(t *testing.T) {
	const queue = "queue --jobs 100 --sessions 2 --warmup 0s --step "
	dsn := plainpg.Start(t)
	for _, bug := range []struct{ name, when, body, want string }{
		{"a job comes back", "AFTER DELETE", "INSERT INTO bench_jobs VALUES (OLD.id, OLD.tag)", "done twice"},
		{"a job is lost", "AFTER INSERT", "DELETE FROM bench_jobs WHERE id = NEW.id AND id = 100", "is gone"},
	} {
		t.Run(bug.name, func(t *testing.T) {
			testcluster.Lengthen(t, func(factor int) error {
				if out, err := run(t, queue+"prepare", "--dsn", dsn); err != nil {
					t.Fatal(err, out)
				}
				testcluster.Dial(t, dsn).Run("CREATE OR REPLACE FUNCTION bug() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN " + bug.body +
					"; RETURN NULL; END $$; CREATE TRIGGER bug " + bug.when + " ON bench_jobs FOR EACH ROW EXECUTE FUNCTION bug()")
				if out, err := run(t, queue+"run", "--dsn", dsn, seconds(factor)); err == nil || !strings.Contains(out, bug.want) {
					return fmt.Errorf("got %s, without %q:\n%s", fmt.Sprint(err), bug.want, out)
				}
				return nil
			})
		})
	}
}

func seconds(n int) string { return fmt.Sprintf("--duration=%ds", n) }

func sellWhileNodesDie(t *testing.T, cluster *testcluster.Cluster, factor int) (missing error) {
	dir := "--dir=" + cluster.Dir
	if out, err := run(t, smallSale+"--step prepare", dir); err != nil {
		t.Fatal(err, out)
	}
	start := time.Now().Unix() + int64(3*factor)
	files := []string{filepath.Join(t.TempDir(), "0.json"), filepath.Join(t.TempDir(), "1.json")}
	var processes sync.WaitGroup
	late := make([]error, len(files))
	for i, file := range files {
		processes.Go(func() {
			out, err := run(t, smallSale+"--step run --warmup 0s --processes 2", seconds(4*factor), dir, "--json", file,
				"--process", strconv.Itoa(i), "--start-at", strconv.FormatInt(start, 10))
			if err != nil && strings.Contains(out, "after --start-at") {
				late[i] = err
			} else if err != nil {
				t.Error(err, out)
			}
		})
	}
	time.Sleep(time.Until(time.Unix(start+int64(factor), 0)))
	testcluster.Check(t, cluster.Kill("gateway-1", "shard-1-a"))
	cluster.Heal(t)
	processes.Wait()
	if err := errors.Join(late...); err != nil {
		return err
	}
	report := mustRun(t, "merge", files...)
	if n := report.Counts; n["lost_connections"] == 0 || n["audits"] == 0 || n["export_rows"] == 0 || report.Summarize().Total.Statements == 0 {
		return fmt.Errorf("the run lacked a part: %v", n)
	}
	return nil
}
