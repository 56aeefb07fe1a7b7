package pgoutput

import (
	"strings"
	"testing"

	"github.com/sluicedb/sluice/internal/gateway/feed/entry"
	"github.com/sluicedb/sluice/internal/wal"
)

const someID = "0123456789abcdef"

func FuzzQuotedFields(f *testing.F) {
	f.Add(`a,"b"\`, "")
	f.Add(")(", `""`)
	quote := strings.NewReplacer(`"`, `""`, `\`, `\\`).Replace
	f.Fuzz(func(t *testing.T, a, b string) {
		c, err := ParseChange([]byte("I" + someID + ` ("` + quote(a) + `",,"` + quote(b) + `")`))
		if err != nil || len(c.new) != 3 || c.new[0] == nil || string(c.new[0]) != a || c.new[1] != nil || string(c.new[2]) != b {
			t.Errorf("got %q and %v", c.new, err)
		}
	})
}

func FuzzAnyLogGivesMessagesOrAnError(f *testing.F) {
	for _, line := range []string{"I" + someID + "1 (1,a)", "U" + someID + "2 (1,a)(2,)", "D" + someID + "2 (1,)", "T" + someID + "1 "} {
		f.Add(entry.AppendCommit(entry.AppendChange(entry.AppendBegin(nil, 100, 0), []byte(line))))
	}
	layout := &Layout{
		Table:        Table{OID: 1, Identity: "d", Columns: []Column{{Name: "k", Key: true}, {Name: "v"}}},
		Publications: []Publication{{Name: "p", Actions: "IUDT", Columns: []string{"k", "v"}, Filter: "k = 1"}},
	}
	f.Fuzz(func(t *testing.T, log []byte) {
		var kinds []byte
		e := Encoder{
			Publications: []string{"p"}, Layout: func(string) (*Layout, error) { return layout, nil },
			Emit: func(_ wal.LSN, message []byte) { kinds = append(kinds, message[0]) },
		}
		for next, rest, err := entry.Cut(log); err == nil && e.Take(1, next) == nil; {
			next, rest, err = entry.Cut(rest)
		}
		if len(kinds) > 0 && kinds[0] != 'B' {
			t.Errorf("got the messages %s", kinds)
		}
	})
}
