package debt

import (
	"sync/atomic"

	"github.com/sluicedb/sluice/internal/shardwire"
)

const slotBits = 10

// HotRows remembers what shards have last said of their hot rows. A transaction that comes whole has no
// trial to learn that from. The zero value is ready, and a gateway's sessions share one.
type HotRows struct {
	// Each slot has a row, with its heat in place of its lowest byte.
	slots [1 << slotBits]atomic.Uint64
}

func (h *HotRows) slot(row shardwire.Row) *atomic.Uint64 { return &h.slots[row.Slot(slotBits)] }

// Of returns a row's heat, which is zero unless it is known.
func (h *HotRows) Of(row shardwire.Row) shardwire.Heat {
	if known := h.slot(row).Load(); known>>8 == uint64(row)>>8 {
		return shardwire.Heat(known)
	}
	return 0
}

// Learn takes the answer to some statements. None of their rows is hotter than the one that it names.
func (h *HotRows) Learn(statements []shardwire.Statement, done *shardwire.Done) {
	for i := range statements {
		if !statements[i].Adds() {
			continue
		}
		row := statements[i].Access.Row
		if known := h.Of(row); known > done.Heat || known < done.Heat && row == done.Hottest {
			h.slot(row).Store(uint64(row)>>8<<8 | uint64(done.Heat))
		}
	}
}
