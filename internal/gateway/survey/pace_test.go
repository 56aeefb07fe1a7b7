package survey

import (
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/timestamp"
)

func TestLoneCommitsStartRoundsAtOnceAndStreamsAreGathered(t *testing.T) {
	const gather = 25 * time.Millisecond
	for _, c := range []struct {
		name            string
		shards, commits int
		first, steady   time.Duration
	}{
		{"lone commits", 4, 1, 0, 4 * restPerCommit},
		{"a stream", 4, 500, 0, gather},
		{"a stream on many shards", 64, 500, 0, 64 * restPerShard},
		{"needless wakes", 4, 0, 0, gather},
	} {
		p, now := Pacer{Gather: gather}, time.Now()
		round := Round{timestamp.Timestamp{Tick: 1}, c.commits}
		first := p.rest(now, round, c.shards)
		var rest time.Duration
		for range 2000 {
			rest = p.rest(now, round, c.shards)
			now = now.Add(rest)
		}
		if first != c.first || rest != c.steady {
			t.Errorf("%s: the first rest is %v, and the last %v", c.name, first, rest)
		}
		if rest := p.rest(now.Add(time.Hour), Round{}, c.shards); rest < gather {
			t.Errorf("%s: a round that failed is repeated after %v", c.name, rest)
		}
	}
}
