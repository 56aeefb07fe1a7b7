package postgres

import (
	"errors"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/shard/damage"
	"github.com/sluicedb/sluice/internal/wal"
)

// awaitClockMark returns once a primary's later commits count as being on a steady clock.
func (m *member) awaitClockMark() (noted clockNote) {
	check(poll(m.ctx, func() (bool, error) {
		text, _ := m.root.ReadFile(clockMark)
		return damage.Unseal(text, &noted), nil
	}))
	return noted
}

// A page that could not be ahead shows whether its file is read.
func TestAFileFromBeforeTheLastCommitIsReadOnlyIfItsTimeProvesNothing(t *testing.T) {
	for name, spoil := range map[string]func(*clockNote){
		"a steady clock":              nil,
		"a reboot":                    func(n *clockNote) { n.Boot += "x" },
		"a clock that was set":        func(n *clockNote) { n.Booted = n.Booted.Add(time.Second) },
		"a file server's clock":       func(n *clockNote) { n.Noted = n.Noted.Add(time.Hour) },
		"no commit since it was set":  func(n *clockNote) { n.From.LSN += 1 << 30 },
		"the note of an earlier term": func(n *clockNote) { n.From.Timeline-- },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := open(t, 0, options(t))
			check(a.Init(a.ctx))
			a.promote(2)
			a.sql("CREATE TABLE t WITH (autovacuum_enabled = off) AS SELECT 1 v")
			file, noted := a.fileOf("t"), a.awaitClockMark()
			a.checkpoint()
			a.putAhead(file, 0)
			time.Sleep(2 * commitSlack)
			a.sql("CREATE TABLE later ()")
			if spoil != nil {
				spoil(&noted)
				check(a.saveSealed(a.running.Load(), clockMark, noted))
			}
			a = a.restartNode()
			if _, err := a.Fence(a.ctx); errors.Is(err, ErrDamaged) != (spoil != nil) {
				t.Errorf("the fence gave %v", err)
			}
		})
	}
}

func TestPagesFromAfterTheLastCommitThatIsLeftAreFound(t *testing.T) {
	o := options(t)
	o.SharedBuffers, o.MaxWALMB = "1MB", 256
	a := open(t, 0, o)
	check(a.Init(a.ctx))
	a.promote(2)
	a.awaitClockMark()
	a.sql("CREATE TABLE t WITH (fillfactor = 10, autovacuum_enabled = off) AS SELECT generate_series(1, 10000) v")
	a.checkpoint()
	a.sql("CREATE TABLE last ()")
	before := must(wal.ParseLSN(a.sql("SELECT pg_current_wal_flush_lsn()")))
	must(query(a.ctx, a.session(), "BEGIN; DELETE FROM t"))
	a = a.restartNode()
	check(a.root.RemoveAll(writtenMark)) // which would tell too
	a.cutWAL(2, before)
	if _, err := a.Fence(a.ctx); !errors.Is(err, ErrDamaged) {
		t.Errorf("the fence gave %v", err)
	}
}
