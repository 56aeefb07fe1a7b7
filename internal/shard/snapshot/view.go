package snapshot

import (
	"bytes"
	"errors"
	"slices"
	"strconv"
)

// View is a Mark with some finished transactions shown as still running.
type View struct {
	mark   *Mark
	hidden []uint64
}

// Hide makes the transaction with this top-level xid invisible. Zero is no xid.
func (v *View) Hide(xid uint64) {
	if xid != 0 && v.mark.Finished(xid) {
		v.hidden = append(v.hidden, xid)
	}
}

// Shows reports whether the view takes xid as finished.
func (v *View) Shows(xid uint64) bool { return v.mark.Finished(xid) && !slices.Contains(v.hidden, xid) }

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

// Source names the transaction from which a snapshot is imported.
type Source []byte

// SourceOf takes the Source from a file written by pg_export_snapshot.
func SourceOf(exported []byte) (Source, error) {
	source, _, found := bytes.Cut(exported, []byte("iso:"))
	if !found || !bytes.HasPrefix(source, []byte("vxid:")) {
		return nil, errors.New("unknown format of exported snapshots")
	}
	return source, nil
}

// AppendFile appends the view as a file for SET TRANSACTION SNAPSHOT. It is
// marked as overflowed, so PostgreSQL maps subtransactions to their parents.
func (v *View) AppendFile(b []byte, source Source) []byte {
	line := func(name string, value uint64) {
		b = append(strconv.AppendUint(append(b, name...), uint64(uint32(value)), 10), '\n')
	}
	b = append(append(b, source...), "iso:2\nro:0\n"...)
	line("xmin:", v.Xmin())
	line("xmax:", v.mark.xmax)
	line("xcnt:", uint64(v.Size()))
	for _, xid := range v.mark.running {
		line("xip:", xid)
	}
	for _, xid := range v.hidden {
		line("xip:", xid)
	}
	return append(b, "sof:1\nrec:0\n"...)
}

// Equal reports whether m, read back after an import, is this view.
func (v *View) Equal(m *Mark) bool {
	running := slices.Sorted(slices.Values(slices.Concat(v.mark.running, v.hidden)))
	return m.xmin == v.Xmin() && m.xmax == v.mark.xmax && slices.Equal(m.running, running)
}
