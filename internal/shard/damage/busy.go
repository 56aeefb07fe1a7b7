package damage

import "github.com/sluicedb/sluice/internal/wal"

// A member is busy once its WAL has grown by busyBytes in each of the last busyPulses. All of a shard's members can tell that alike.
const busyBytes, busyPulses = 16 << 10, 4

// walLoad follows the WAL's growth.
type walLoad struct {
	at     wal.LSN
	pulses int
}

// note takes the position at each pulse.
func (l *walLoad) note(at wal.LSN) (busy bool) {
	if l.pulses++; at < l.at+busyBytes {
		l.pulses = 0
	}
	l.at = at
	return l.pulses >= busyPulses
}

// Position returns how far the WAL has been read.
func (t *Tracker) Position() wal.LSN { return wal.LSN(t.passed.Load()) }

// IsBusy reports whether searches for damage should give way to clients. They need not hurry while each read is judged.
func (t *Tracker) IsBusy() bool { return t.options.Guarded && t.busy.Load() }
