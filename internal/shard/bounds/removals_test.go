package bounds

import (
	"testing"

	"github.com/sluicedb/sluice/internal/wal"
)

func TestOnlyTruncatedFilesOfALogMayGo(t *testing.T) {
	record := func(manager, info uint8, words ...uint32) *wal.Record {
		r := &wal.Record{Manager: manager, Info: info}
		for _, word := range words {
			r.Data = order.AppendUint32(r.Data, word)
		}
		return r
	}
	const commits, offsets, members = 1 << 20, 1 << 16, 1636 * logPages // in a file
	for name, c := range map[string]struct {
		version    int
		record     *wal.Record
		gone, kept []string
	}{
		"none":          {15, &wal.Record{}, nil, []string{"pg_xact/0000", "pg_xact/0FFF", "pg_multixact/members/0001"}},
		"commits":       {15, record(wal.CommitLogManager, 0x10, 64, 2*commits+5, 1), []string{"pg_xact/0001", "pg_xact/0FFF"}, []string{"pg_xact/0002", "pg_xact/0003"}},
		"commits of 17": {17, record(wal.CommitLogManager, 0x10, 64, 0, 2*commits, 1), []string{"pg_xact/0001"}, []string{"pg_xact/0002", "pg_subtrans/0001"}},
		"multixacts": {
			15, record(wal.MultiXactManager, 0x30, 1, 1, 3*offsets, 1, 5*members+9),
			[]string{"pg_multixact/offsets/0002", "pg_multixact/members/0004"}, []string{"pg_multixact/offsets/0003", "pg_multixact/members/0005"},
		},
		"most members": {
			15, record(wal.MultiXactManager, 0x30, 1, 1, 1, 2*members, 0x14000*members),
			[]string{"pg_multixact/members/0002", "pg_multixact/members/13FFF"}, []string{"pg_multixact/members/0001", "pg_multixact/members/14078"},
		},
	} {
		set := New(Server{Version: c.version}, 0)
		set.Note(c.record, true)
		for i, text := range append(c.gone, c.kept...) {
			file, known := ParseFile(text)
			if loss := set.JudgeRemoval(file); !known || (loss == nil) != (i < len(c.gone)) {
				t.Errorf("%s: the removal of %s gave %v", name, text, loss)
			}
		}
	}
}
