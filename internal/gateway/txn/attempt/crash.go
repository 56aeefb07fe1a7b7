package attempt

import (
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/sqlerr"
)

// maxCrashes is how many of a transaction's attempts may crash a shard. One may be chance, as the kernel picks its victim by size.
const maxCrashes = 2

// noteCrash learns from an answer whether the attempt's own backend was the first to die.
func (a *Attempt) noteCrash(done *shardwire.Done) {
	if h := &a.history; done.Failure == shardwire.Unknown && !h.crashed && sqlerr.Decode(done.Error).Code == sqlerr.CodeCrashed {
		h.crashed = true
		h.crashes++
	}
}

// Lethal returns the error for a transaction that must not be run again, since it would crash the next primary too, or nil.
func (a *Attempt) Lethal() error {
	if a.history.crashes < maxCrashes || a.commit.doubt != nil {
		return nil
	}
	e := sqlerr.New(sqlerr.CodeCrashed, "the statement's backend has died twice, and has crashed its shard's PostgreSQL each time")
	e.Detail = "Nothing was committed."
	e.Hint = "The statement may need more memory than the machine has. Do not run it again unchanged."
	return e
}
