package commit

import (
	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/timestamp"
)

// WrittenSince reports whether a commit that has been released, and is later than from, may have written one of the tables.
func (l *Ledger) WrittenSince(tables shardwire.Tables, from timestamp.Timestamp) bool {
	return !l.log.lastChange(&Everything, tables, from, never).IsZero()
}
