package snapshot

import "slices"

// View is a Mark with some finished transactions shown as still running.
type View struct {
	mark   *Mark
	hidden []uint64
}

// View returns a view that shows just what the mark does.
func (m *Mark) View() View { return View{mark: m} }

// Hide makes the transaction with this top-level xid invisible. Zero is no xid.
func (v *View) Hide(xid uint64) {
	if xid != 0 && v.mark.Finished(xid) {
		v.hidden = append(v.hidden, xid)
	}
}

// Shows reports whether the view takes xid as finished.
func (v *View) Shows(xid uint64) bool { return v.mark.Finished(xid) && !slices.Contains(v.hidden, xid) }

// ShowsShort is Shows for an xid as the WAL has it.
func (v *View) ShowsShort(xid uint32) bool { return v.Shows(v.mark.Widen(xid)) }

// Xmin returns the oldest xid that the view takes as running. Only a holder
// whose own xmin is no newer has kept the row versions that the view needs.
func (v *View) Xmin() uint64 {
	xmin := v.mark.xmin
	for _, xid := range v.hidden {
		xmin = min(xmin, xid)
	}
	return xmin
}

// Size returns the length of the in-progress list, which PostgreSQL caps at its number of process slots.
func (v *View) Size() int { return len(v.mark.running) + len(v.hidden) }

// Fit shortens the in-progress list of a view from History.At to slots, which is the most transactions that can have xids at once.
//
// When the clock passed the view's timestamp, all that it shows had drawn their xids, those of subtransactions too, and all
// that it lists were unfinished. So at most slots of the listed xids are that old, and the view can end at the next one.
func (v *View) Fit(slots int) {
	if v.Size() <= slots {
		return
	}
	m := &Mark{xmin: v.Xmin(), xmax: v.mark.xmax, running: v.listed()}
	if len(m.running) > slots {
		m.xmax, m.running = m.running[slots], m.running[:slots]
	}
	*v = View{mark: m}
}

func (v *View) listed() []uint64 {
	xids := slices.Concat(v.mark.running, v.hidden)
	slices.Sort(xids)
	return slices.Compact(xids)
}

// Equal reports whether m, read back after an import, is this view.
func (v *View) Equal(m *Mark) bool {
	return m.xmin == v.Xmin() && m.xmax == v.mark.xmax && slices.Equal(m.running, v.listed())
}
