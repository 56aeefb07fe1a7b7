package bench_test

import (
	"fmt"
	"regexp"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

//test:load
func TestTheReportBlamesAKilledPrimary(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Shards: 2, Replicas: 3})
	testcluster.Lengthen(t, func(factor int) error {
		cluster.Heal(t)
		kill := fmt.Sprintf("--kill-primary=%ds", factor)
		out, err := run(t, smallSale+"--exports 0 --warmup 1s --quiet", "--dir="+cluster.Dir, seconds(4*factor), kill)
		if err != nil {
			t.Fatal(err, out)
		}
		for _, line := range []string{
			`waits: backend +\d`, `waits: failover +[\d.]+ +[\d.]+ +[1-9]`, `late by gateway: \S+ \(\d+\)`, `late from \d+ to \d+ s: .*failover \(\d+\).*shard 1 \(`,
			`event at [\d.]+ s: killing shard-1-`, `event at [\d.]+ s: shard-1-. serves as primary`,
		} {
			if !regexp.MustCompile("(?m)^" + line).MatchString(out) {
				return fmt.Errorf("no line matches %q in:\n%s", line, out)
			}
		}
		return nil
	})
}
