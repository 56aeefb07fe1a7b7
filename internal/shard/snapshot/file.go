package snapshot

import (
	"bytes"
	"fmt"
	"strconv"
)

// Format is the end of a snapshot file that lists no subtransactions, so that
// PostgreSQL maps them to their parents. It is internal to PostgreSQL, and differs between minor releases.
type Format string

// FormatOf takes the Format from a file that pg_export_snapshot wrote while a
// transaction had more subtransactions than a snapshot can list.
func FormatOf(exported []byte) (Format, error) {
	start := bytes.Index(exported, []byte("\nsof:1\n"))
	if start < 0 {
		return "", fmt.Errorf("an exported snapshot has an unknown end: %q", exported)
	}
	return Format(exported[start+1:]), nil
}

// Source names the transaction from which snapshots are imported.
type Source struct {
	head   []byte
	format Format
}

// SourceOf takes the Source from any file written by pg_export_snapshot.
func (f Format) SourceOf(exported []byte) (Source, error) {
	head, _, found := bytes.Cut(exported, []byte("iso:"))
	if !found || !bytes.HasPrefix(head, []byte("vxid:")) {
		return Source{}, fmt.Errorf("an exported snapshot has an unknown start: %q", exported)
	}
	return Source{head, f}, nil
}

// AppendFile appends the view as a file for SET TRANSACTION SNAPSHOT.
func (v *View) AppendFile(b []byte, source Source) []byte {
	line := func(name string, value uint64) {
		b = append(strconv.AppendUint(append(b, name...), uint64(uint32(value)), 10), '\n')
	}
	b = append(append(b, source.head...), "iso:2\nro:0\n"...)
	line("xmin:", v.Xmin())
	line("xmax:", v.mark.xmax)
	line("xcnt:", uint64(v.Size()))
	for _, xid := range v.mark.running {
		line("xip:", xid)
	}
	for _, xid := range v.hidden {
		line("xip:", xid)
	}
	return append(b, source.format...)
}
