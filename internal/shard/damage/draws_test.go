package damage

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/sluicedb/sluice/internal/wal"
)

func TestWritesToAnyNumberOfSequencesAreHeard(t *testing.T) {
	const sequences, defaultSpace = maxWritten + 10, 1663
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	root, err := os.OpenRoot(t.TempDir())
	must(err)
	defer root.Close()
	must(errors.Join(root.MkdirAll("data/base/5", 0o700), root.Mkdir("data/global", 0o700)))
	top, err := root.Open(".")
	must(err)
	defer top.Close()
	notices, err := openNotices(Dir{Root: root, File: top, Name: "data"})
	must(err)
	defer notices.file.Close()
	d := newDraws()
	notices.onWrite = d.changed
	write := func(relation uint32) { must(root.WriteFile(fmt.Sprint("data/base/5/", relation), []byte{1}, 0o600)) }

	for relation := range uint32(sequences) {
		write(relation + 1)
		d.logged(&wal.Record{Blocks: []wal.Block{{Relation: wal.Relation{Space: defaultSpace, Database: 5, Number: relation + 1}}}})
	}
	for file := range d.due {
		must(notices.watchWrites(file.String()))
	}
	clear(d.due)
	for relation := range uint32(sequences + 1) { // the last is a table
		write(relation + 1)
	}
	if must(notices.reader(func(string) {})()); len(d.due) != sequences {
		t.Errorf("%d files are to be read, want %d", len(d.due), sequences)
	}
}
