package pgoutput

import (
	"strings"
	"testing"

	"github.com/sluicedb/sluice/internal/wal"
)

func TestARootIsDescribedAgainAfterAnUndoneMigration(t *testing.T) {
	const root = 1
	var last string
	e := Encoder{described: map[uint32]*route{}, Emit: func(_ wal.LSN, message []byte) {
		if message[0] == 'R' && order.Uint32(message[1:]) == root {
			last = string(message)
		}
	}}
	partition := func(oid uint32, column string) *route {
		return &route{own: &Table{OID: oid}, shown: Table{OID: root, Columns: []Column{{Name: column}}}}
	}
	west, east := partition(2, "before"), partition(3, "after")
	for i, r := range []*route{west, east, west} {
		if e.begin(r); !strings.Contains(last, r.shown.Columns[0].Name) {
			t.Errorf("change %d comes under %q", i, last)
		}
	}
}
