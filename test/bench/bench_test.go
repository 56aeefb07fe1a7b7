// Package bench_test runs the scenarios of `sluice bench` briefly, and checks what they report.
package bench_test

import (
	"bytes"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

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
	if total := report.Summarize().Total; total.Statements+total.Rows == 0 {
		t.Fatalf("%s did nothing", line)
	}
	return report
}

// Each trigger makes one PostgreSQL misbehave in a way that only one of the job's checks can see.
func TestTheSaleCatchesPlantedBugs(t *testing.T) {
	dsn := plainpg.Start(t)
	conn, err := pgx.Connect(t.Context(), dsn)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close(t.Context())
	for _, bug := range []struct{ name, when, body, want string }{
		{"an order is lost", "AFTER INSERT ON orders", "DELETE FROM orders WHERE account_id = NEW.account_id AND order_id = NEW.order_id", "lacks its orders"},
		{"a seller is not paid", "BEFORE UPDATE ON accounts", "NEW.balance := least(NEW.balance, OLD.balance)", "summed the balances"},
		{"a sold listing stays open", "BEFORE UPDATE ON listings", "NEW.status := replace(NEW.status, 'sold', 'open')", "is open"},
		{"a hold is not marked", "BEFORE UPDATE ON listings", "NEW.status := replace(NEW.status, 'held', 'open')", "held twice"},
	} {
		t.Run(bug.name, func(t *testing.T) {
			if out, err := run(t, smallSale+"--step prepare", "--dsn", dsn); err != nil {
				t.Fatal(err, out)
			}
			if _, err := conn.Exec(t.Context(), "CREATE FUNCTION bug() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN "+bug.body+
				"; RETURN NEW; END $$; CREATE TRIGGER bug "+bug.when+" FOR EACH ROW EXECUTE FUNCTION bug()"); err != nil {
				t.Fatal(err)
			}
			out, err := run(t, smallSale+"--step run --duration 1s --warmup 0s --rate 200 --exports 0 --seed 1", "--dsn", dsn)
			if err == nil || !strings.Contains(out, bug.want) {
				t.Errorf("got %v, without %q:\n%s", err, bug.want, out)
			}
			if _, err := conn.Exec(t.Context(), "DROP FUNCTION bug CASCADE"); err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestOnACluster(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Shards: 3})
	dir := "--dir=" + cluster.Dir

	t.Run("two processes share a sale in which a gateway and a primary die", func(t *testing.T) {
		if out, err := run(t, smallSale+"--step prepare", dir); err != nil {
			t.Fatal(err, out)
		}
		start := time.Now().Add(3 * time.Second).Unix()
		files := []string{filepath.Join(t.TempDir(), "0.json"), filepath.Join(t.TempDir(), "1.json")}
		var processes sync.WaitGroup
		for i, file := range files {
			processes.Go(func() {
				if out, err := run(t, smallSale+"--step run --duration 4s --warmup 0s --processes 2", dir, "--json", file,
					"--process", strconv.Itoa(i), "--start-at", strconv.FormatInt(start, 10)); err != nil {
					t.Error(err, out)
				}
			})
		}
		time.Sleep(time.Until(time.Unix(start+1, 0)))
		if err := cluster.Kill("gateway-1", "shard-1-a"); err != nil {
			t.Error(err)
		}
		cluster.Heal(t)
		processes.Wait()
		if report := mustRun(t, "merge", files...); report.Counts["lost_connections"] == 0 || report.Counts["audits"] == 0 || report.Counts["export_rows"] == 0 {
			t.Errorf("the run lacked a part: %v", report.Counts)
		}
	})

	for _, scenario := range []string{"point --literal", "write", "transfer --span 3 --pipelined --skew 0.9 --random-order",
		"export --form ordered", "copy --batch 1000", "aggregate", "connect"} {
		t.Run(scenario, func(t *testing.T) {
			mustRun(t, scenario+" --rows 5000 --sessions 2 --duration 1s --warmup 0s", dir)
		})
	}
}
