package shards

import (
	"testing"

	"github.com/sluicedb/sluice/internal/shardwire"
)

func TestTally(t *testing.T) {
	findings := map[rune]shardwire.Finding{
		'-': shardwire.FoundNothing, 'c': shardwire.FoundCommit, 'f': shardwire.FoundFence, 'x': shardwire.FoundExpired,
	}
	for answers, want := range map[string]Outcome{
		"c": Committed, "ffc": Committed, "xxc": Committed,
		"fff": Aborted, "ffx": Expired, "--x": Expired,
		"ff": "", "ff-": "", "---": "", "xx": "",
	} {
		var tally Tally
		for _, letter := range answers {
			tally.Add(findings[letter])
		}
		if got := tally.Outcome(3); got != want {
			t.Errorf("findings %q of three shards gave %q, want %q", answers, got, want)
		}
	}
}
