package calls

import (
	"strings"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// Firings lets each statement-level trigger of one statement act once, though it fires on every shard. A BEFORE trigger
// acts where it comes first. An AFTER trigger waits until all parts have come to it, and then acts on one, with the rows of all.
type Firings struct {
	// OnlyBefore is set while a write of no rows fires the BEFORE triggers ahead of the statement.
	OnlyBefore bool
	acted      map[firingID]bool
}

type firingID struct{ schema, table, trigger, event string }

func idOf(f *shardwire.Firing) firingID { return firingID{f.Schema, f.Table, f.Trigger, f.Event} }

func isAtStatement(stop *shardwire.Callback) bool {
	return !stop.Ended && stop.Cue == shardwire.CueStatement
}

// needNotWait reports whether a part is at a BEFORE trigger, or at one that has acted for it.
func needNotWait(stop *shardwire.Callback) bool {
	return isAtStatement(stop) && (stop.Firing == nil || stop.Firing.Before)
}

// Act reports whether the trigger at which part i waits is to act. If so it takes the Firings of the others that wait there into that part's.
func (fs *Firings) Act(stops []*shardwire.Callback, i int) (bool, error) {
	own := stops[i].Firing
	if own == nil || own.Before && fs.acted[idOf(own)] || !own.Before && fs.OnlyBefore {
		return false, nil
	}
	if fs.acted[idOf(own)] {
		return false, errApart(own)
	}
	if fs.acted == nil {
		fs.acted = map[firingID]bool{}
	}
	if fs.acted[idOf(own)] = true; own.Before {
		return true, nil
	}
	parts := map[string][]string{}
	for n, stop := range stops {
		if !isAtStatement(stop) {
			continue
		}
		if idOf(stop.Firing) != idOf(own) {
			return false, errApart(own)
		}
		for name, rows := range stop.Firing.Rows {
			if len(rows) > len("{}") {
				parts[name] = append(parts[name], rows[1:len(rows)-1])
			}
		}
		if n != i {
			stop.Firing = nil
		}
	}
	size := 0
	for name := range own.Rows {
		own.Rows[name] = "{" + strings.Join(parts[name], ",") + "}"
		size += len(own.Rows[name])
	}
	if size > shardwire.MaxAnswer {
		e := sqlerr.New(sqlerr.CodeLimit, "the transition tables of trigger %s may have at most %d MiB", own.Trigger, shardwire.MaxAnswer>>20)
		e.Hint = "Write fewer rows at a time."
		return false, e
	}
	return true, nil
}

func errApart(f *shardwire.Firing) error {
	return sqlerr.Unsupported("Write each table in a statement of its own.",
		"the shards of this statement would not come to the trigger %s of %s together", f.Trigger, f.Table)
}
