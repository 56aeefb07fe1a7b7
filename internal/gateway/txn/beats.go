package txn

import (
	"time"

	"github.com/sluicedb/sluice/internal/gateway/txn/proof"
	"github.com/sluicedb/sluice/internal/strain"
)

// beatGaps has the least time between two beats. While processors are short, what fewer beats save is worth more than the wait for one.
var beatGaps = [...]time.Duration{strain.Easy: 0, strain.Busy: 500 * time.Microsecond, strain.Saturated: time.Millisecond}

func (m *Manager) watchBeats() {
	askBeat := m.config.Oracle.AskBeat
	if !m.config.Shards.FailOver() {
		askBeat = func() uint64 { return 0 } // a round in a group of one takes no time
	}
	m.proofs = proof.NewKeeper(askBeat, (*env)(nil).Now)
	m.config.Oracle.Watch(m.proofs)
}

// paceBeats takes the strain that a shard has reported.
func (m *Manager) paceBeats(shard strain.Level) {
	m.config.Oracle.Pace(beatGaps[min(max(shard, strain.Now()), strain.Saturated)])
}
