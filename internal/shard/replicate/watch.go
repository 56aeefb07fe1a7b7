package replicate

// These count pulses, so time for which the primary's node was itself stalled counts against nobody.
const (
	// stuckPulses is how long a standby may owe progress and make none.
	stuckPulses = 30
	// awayPulses is longer than a receiver takes to connect again.
	awayPulses = 4
	// nudgePulses is when the primary writes a record, in case its flushed log ends within one that replay waits for.
	nudgePulses = 4
	// silentPulses is how long a standby whose node is not heard may take no WAL, before it counts as away.
	silentPulses = 8
)

// watch judges one standby's progress, a pulse at a time.
type watch struct {
	last Progress
	// These count the pulses for which it has got nowhere with what it was sent, and with what it has.
	receiving, replaying int
}

// examine takes a pulse's view of the standby, and reports whether the primary should write a record.
func (w *watch) examine(k standby) (nudge bool) {
	w.receiving = count(w.receiving, !k.attached || k.Flushed < k.offered && k.Flushed == w.last.Flushed)
	w.replaying = count(w.replaying, k.Replayed < k.Flushed && k.Replayed == w.last.Replayed)
	w.last = k.Progress
	return w.replaying == nudgePulses
}

func count(pulses int, stalled bool) int {
	if stalled {
		return pulses + 1
	}
	return 0
}

// trouble says what is wrong with the standby, or nothing.
func (w *watch) trouble() string {
	switch {
	case w.receiving >= stuckPulses:
		return "it has stopped receiving WAL"
	case w.replaying >= stuckPulses:
		return "it has stopped replaying WAL"
	}
	return ""
}
