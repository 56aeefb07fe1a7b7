package session

import (
	"fmt"
	"os"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/sluicedb/sluice/test/testcluster"
)

// statusMiB returns one of a process's sizes: VmHWM is the most that it has had resident, and VmData what it may write to.
func statusMiB(t *testing.T, pid int, field string) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	testcluster.Check(t, err)
	kB, err := strconv.Atoi(string(regexp.MustCompile(field + `:\s+(\d+)`).FindSubmatch(status)[1]))
	testcluster.Check(t, err)
	return kB >> 10
}

// capMemory has the kernel refuse a process more than so much beyond what it has, which ends a gateway.
func capMemory(t *testing.T, pid, moreMiB int) {
	limit := uint64(statusMiB(t, pid, "VmData")+moreMiB) << 20
	testcluster.Check(t, unix.Prlimit(pid, unix.RLIMIT_DATA, &unix.Rlimit{Cur: limit, Max: limit}, nil))
}

// Each load meets a new gateway, which gathers little garbage, and may add only what the manual allows for that load.
// It runs under a cap of twice that, the manual's share for the collector, and must serve another session afterwards.
//
//test:timed
func TestAGatewayKeepsToItsBoundsOnMemory(t *testing.T) {
	const (
		bufferMiB = 8
		// slackMiB is for plans, sessions, links, garbage and the program's own pages.
		slackMiB = 120
		// tokensMiB is what a statement of maxTokens takes.
		maxTokens, tokensMiB = 200_000, 120
	)
	small := testcluster.Start(t, testcluster.Options{Shards: 4, Gateways: 1, GatewayFlags: []string{
		fmt.Sprintf("--buffer-size=%dMiB", bufferMiB), fmt.Sprintf("--max-statement-tokens=%d", maxTokens),
	}})
	small.Session(t, 0).Run(`create table docs (k int primary key, body text); select create_distributed_table('docs', 'k');
		insert into docs select k, repeat('a', 1000) from generate_series(1, 120) k;
		create table incoming as select k, repeat('b', 1000) body from generate_series(1, 24000) k;
		create table loaded (k int); select create_distributed_table('loaded', 'k');
		create function shout() returns trigger language plpgsql as $$begin raise notice '%', repeat('n', 4000); return null; end$$;
		create table loud (k int); select create_distributed_table('loud', 'k'); create trigger s before insert on loud for each row execute function shout()`)
	t.Setenv("GOGC", "20")
	// stacksMiB is for new threads, whose stacks count against the cap although they are hardly used.
	stacksMiB := (runtime.NumCPU() + 12) * 8
	tooLong := tooLongStatements()
	parameter := strings.Repeat("p", 30<<20)
	for _, load := range []struct {
		name                 string
		sessions, allowedMiB int
		run                  func(c testcluster.Session, n int) (got string, err error)
		want                 string
	}{
		{"unread cursors", 8, 0, func(c testcluster.Session, _ int) (string, error) {
			return c.Try("begin; %s; move all in c0", repeat(300, "; ", "declare c%d cursor for select * from docs; move 1 in c%[1]d"))
		}, "MOVE 119"},
		// The rows are held as they were gathered, and once more as the next step's parameter.
		{"gathered rows", 4, 2 * 4 * 24, func(c testcluster.Session, _ int) (string, error) {
			return c.Try("select count(*) from docs join incoming on docs.k = incoming.k % 120 + 1 and docs.body <> incoming.body")
		}, "24000"},
		{"large parameters", 4, 2 * 4 * 30, func(c testcluster.Session, _ int) (got string, err error) {
			err = c.QueryRow(t.Context(), "select count(*)::text from docs where body <> $1", parameter).Scan(&got)
			return got, err
		}, "120"},
		{"long texts", 8, 300, func(c testcluster.Session, n int) (string, error) {
			return c.Try("select count(*) from incoming where k = %d or false and (%s)", n+1, repeat(30_000, " or ", "k+1=%d"))
		}, "1"},
		{"notices of COPY", 2, 0, func(c testcluster.Session, _ int) (string, error) {
			tag, err := c.PgConn().CopyFrom(t.Context(), strings.NewReader(repeat(20_000, "\n", "%d")), "copy loud from stdin")
			return tag.String(), err
		}, "COPY 0"},
		{"notices of a block", 2, 0, func(c testcluster.Session, _ int) (string, error) {
			return c.Try("do $$begin for i in 1..30000 loop raise notice '%%', repeat('n', %d); end loop; end$$", 4000)
		}, "DO"},
		{"notices of DDL", 1, 0, func(c testcluster.Session, _ int) (string, error) {
			return c.Try("do $$begin create table noisy (); for i in 1..20000 loop raise notice '%%', repeat('n', %d); end loop; end$$", 4000)
		}, "DO"},
		// Each plan stays until its statement has run.
		{"many new texts", 150, 150 + 100, func(c testcluster.Session, n int) (string, error) {
			return c.Try("select count(*) as n%d from docs where %s", n, repeat(500, " or ", "(k=%d and body='')"))
		}, "0"},
		// One is planned while two run.
		{"long blocks", 6, 3 * tokensMiB, func(c testcluster.Session, _ int) (string, error) {
			return c.Try("do 'begin perform from incoming where false and (%s); end'", repeat(maxTokens/3/7, " or ", "k+1=%d"))
		}, "DO"},
		{"long VALUES", 8, 3 * tokensMiB, func(c testcluster.Session, _ int) (string, error) {
			return c.Try("insert into loaded values %s", repeat(250_000, ",", "(%d)"))
		}, "INSERT 0 250000"},
		{"many statements", 4, 2 * 4 * 8, func(c testcluster.Session, _ int) (string, error) {
			_, err := c.PgConn().Prepare(t.Context(), "", strings.Repeat("x;", 4<<20), nil)
			return testcluster.SQLState(err), nil
		}, "54000"},
		// A text is held as a message, as a statement and by the planner.
		{"statements that are too long", len(tooLong), 3*len(tooLong)*12 + tokensMiB, func(c testcluster.Session, n int) (string, error) {
			_, err := c.Try(tooLong[n])
			if state := testcluster.SQLState(err); state != "54000" || !strings.Contains(err.Error(), "tokens") {
				return state, err
			}
			return c.Try("select 'still here'")
		}, "still here"},
	} {
		t.Run(load.name, func(t *testing.T) {
			testcluster.Check(t, small.Stop("gateway-0"))
			small.Heal(t)
			var sessions errgroup.Group
			pid, bystander := small.PID("gateway-0"), small.Session(t, 0)
			before, allowed := statusMiB(t, pid, "VmHWM"), bufferMiB+slackMiB+load.allowedMiB
			capMemory(t, pid, 2*allowed+stacksMiB)
			for n := range load.sessions {
				c := small.Session(t, 0)
				sessions.Go(func() error {
					got, err := load.run(c, n)
					if err == nil && got != load.want {
						err = fmt.Errorf("got %.100q, want %q", got, load.want)
					}
					return err
				})
			}
			testcluster.Check(t, sessions.Wait())
			bystander.Want("120", "select count(*) from docs")
			grown := statusMiB(t, pid, "VmHWM") - before
			if t.Logf("it grew by %d of %d MiB", grown, allowed); grown > allowed {
				t.Fail()
			}
		})
	}
}

// tooLongStatements have about 12 MB each, which would take gigabytes to plan.
func tooLongStatements() []string {
	conditions := repeat(900_000, " or ", "k+1=%d")
	return []string{
		"select 1; select from docs where " + conditions,
		"do $$begin perform from docs where " + conditions + "; end$$",
		"create function f() returns int language sql as '" + repeat(900_000, ";", "select %d") + "'",
		"insert into loaded values (1)" + strings.Repeat(",(1)", 3<<20),
		"select from docs where false" + repeat(100, "", " or k in (0,%d"+strings.Repeat(",1", 60_000)+")"),
	}
}

func TestAStatementThatWouldTakeGigabytesIsRefusedByDefault(t *testing.T) {
	distribute(t, "docs", "k int")
	distribute(t, "loaded", "k int")
	c := connect(t, 0)
	for _, sql := range tooLongStatements() {
		c.Fails("54000", sql)
	}
	c.Want("0", "select count(*) from docs where k in (%s)", repeat(1_200_000, ",", "%d"))
}

// repeat joins n copies of format, each with its number.
func repeat(n int, separator, format string) string {
	items := make([]string, n)
	for i := range items {
		items[i] = fmt.Sprintf(format, i)
	}
	return strings.Join(items, separator)
}
