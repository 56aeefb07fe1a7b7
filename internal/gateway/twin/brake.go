package twin

import (
	"strconv"

	"github.com/sluicedb/sluice/internal/catalog"
	"github.com/sluicedb/sluice/internal/pgwire"
)

// One backend on each shard applies what many write. So while the logs do not shrink, their writers are slowed down.

// The delay for each written row starts at leastDelay microseconds, and doubles up to mostDelay.
const leastDelay, mostDelay = 64, 128 << 10

type brake struct {
	delay int
	// backlog is the length of the logs at the last look.
	backlog int64
	// used says that shards may have a delay. It stays set, since the commit of a Release may fail.
	used bool
}

// note takes the length of the logs.
func (b *brake) note(backlog int64) {
	if b.backlog > 0 && backlog >= b.backlog {
		b.delay, b.used = min(max(2*b.delay, leastDelay), mostDelay), true
	}
	b.backlog = backlog
}

// Brake is the Step for a move whose last few Follows have each left more. Its cost grows with the logs.
func (m *Move) Brake(run Run) (more bool, err error) {
	was := m.brake.delay
	backlog, err := m.delayWriters(run)
	if err != nil {
		return false, err
	}
	if m.brake.note(backlog); m.brake.delay != was {
		_, err = m.delayWriters(run)
	}
	return false, err
}

// Release is the Step for one that has caught up, and may now have to wait for long.
func (m *Move) Release(run Run) (more bool, err error) {
	if m.brake.used {
		m.brake = brake{used: true}
		_, err = m.delayWriters(run)
	}
	return false, err
}

func (m *Move) delayWriters(run Run) (backlog int64, err error) {
	answers, err := run(calls(upTo(m.sources), catalog.Privileged("delay_writers", m.twins[0], strconv.Itoa(m.brake.delay))))
	for i := 0; i < len(answers) && err == nil; i++ {
		rows, _ := pgwire.Rows(answers[i])
		if len(rows) != 1 {
			return 0, errMalformed
		}
		var length int64
		length, err = strconv.ParseInt(string(rows[0][0]), 10, 64)
		backlog += length
	}
	return backlog, err
}
