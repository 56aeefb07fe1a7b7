package session

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/sluicedb/sluice/test/testcluster"
)

// peakMiB returns the most that a process has had resident.
func peakMiB(t *testing.T, pid int) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	testcluster.Check(t, err)
	kB, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s+(\d+)`).FindSubmatch(status)[1]))
	testcluster.Check(t, err)
	return kB >> 10
}

// Each load meets a new gateway, which gathers little garbage, and may add only what the manual allows for that load.
func TestAGatewayKeepsToItsBoundsOnMemory(t *testing.T) {
	const (
		bufferMiB = 8
		// slackMiB is for plans, sessions, links, garbage and the program's own pages.
		slackMiB = 120
	)
	small := testcluster.Start(t, testcluster.Options{Shards: 4, Gateways: 1, GatewayFlags: []string{fmt.Sprintf("--buffer-size=%dMiB", bufferMiB)}})
	small.Session(t, 0).Run(`create table docs (k int primary key, body text); select create_distributed_table('docs', 'k');
		insert into docs select k, repeat('a', 1000) from generate_series(1, 120) k;
		create table incoming as select k, repeat('b', 1000) body from generate_series(1, 24000) k`)
	t.Setenv("GOGC", "20")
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
	} {
		t.Run(load.name, func(t *testing.T) {
			testcluster.Check(t, small.Stop("gateway-0"))
			small.Heal(t)
			var sessions errgroup.Group
			before := peakMiB(t, small.PID("gateway-0"))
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
			grown, allowed := peakMiB(t, small.PID("gateway-0"))-before, bufferMiB+slackMiB+load.allowedMiB
			if t.Logf("it grew by %d of %d MiB", grown, allowed); grown > allowed {
				t.Fail()
			}
		})
	}
}

// repeat joins n copies of format, each with its number.
func repeat(n int, separator, format string) string {
	items := make([]string, n)
	for i := range items {
		items[i] = fmt.Sprintf(format, i)
	}
	return strings.Join(items, separator)
}
