package restore

import (
	"fmt"
	"io"
	"strings"
	"time"

	steps "github.com/sluicedb/sluice/internal/restore"
)

// quietTime is the least time between two lines about a step under way.
const quietTime = 2 * time.Second

// progress writes lines for the operator, and leaves out repeats.
type progress struct {
	out  io.Writer
	last string
	at   time.Time
}

func (p *progress) say(format string, args ...any) {
	p.at = time.Now()
	if line := strings.TrimSpace(fmt.Sprintf(format, args...)); line != p.last && p.out != nil {
		p.last = line
		fmt.Fprintln(p.out, line)
	}
}

// due reports whether it is time for a line about a wait. A short one gets none.
func (p *progress) due() bool { return p.out != nil && time.Since(p.at) >= quietTime }

// tally sums up the members' answers.
type tally struct {
	members, fetching, replaying, absent int
	fetched, replayLeft                  uint64
	// absence is the error of the absent member whose name comes first.
	absence string
}

func (t *tally) add(name string, p steps.Progress, err error) {
	switch t.members++; {
	case err != nil:
		if t.absent++; t.absence == "" || name < t.absence {
			t.absence = fmt.Sprintf("%s: %v", name, err)
		}
	case p.Stage == steps.Fetching:
		t.fetching, t.fetched = t.fetching+1, t.fetched+p.Fetched
	case p.Stage == steps.Replaying:
		t.replaying, t.replayLeft = t.replaying+1, max(t.replayLeft, p.ReplayLeft)
	}
}

func (t *tally) done() bool { return t.fetching+t.replaying+t.absent == 0 }

func (t *tally) String() string {
	text := fmt.Sprintf("%d of %d members have reached the point.", t.members-t.fetching-t.replaying-t.absent, t.members)
	if t.fetching > 0 {
		text += fmt.Sprintf(" Fetching: %d, with %d MiB so far.", t.fetching, t.fetched>>20)
	}
	if t.replaying > 0 {
		text += fmt.Sprintf(" Replaying: %d, with up to %d MiB of WAL left.", t.replaying, t.replayLeft>>20)
	}
	if t.absent > 0 {
		text += fmt.Sprintf(" Not answering: %d (%s).", t.absent, t.absence)
	}
	return text
}
