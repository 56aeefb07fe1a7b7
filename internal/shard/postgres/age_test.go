package postgres

import (
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"github.com/sluicedb/sluice/test/ageing"
)

// agedPrimary runs some SQL, and then has the counters move on.
func agedPrimary(t *testing.T, sql string, to func(*member) ageing.Counters) *member {
	a := open(t, 0, options(t))
	check(a.Init(a.ctx))
	a.promote(2)
	a.sql(sql)
	counters := to(a)
	a.Stop(cleanStop)
	a.Close()
	ageing.Data{T: t, Bin: a.Install.Bin, Dir: filepath.Join(a.Dir, dataDir)}.Advance(counters)
	a = open(t, 0, a.Options)
	a.promote(3)
	a.checkpoint()
	return a
}

func TestCrashSparesOldFilesWhoseNumbersSeemToLieAhead(t *testing.T) {
	type measurement map[string]json.RawMessage
	for name, edit := range map[string]func(now, earlier measurement) measurement{
		"as saved":                    func(now, _ measurement) measurement { return now },
		"saved one checkpoint before": func(_, earlier measurement) measurement { return earlier },
		"as 0.3.0 saved it": func(now, _ measurement) measurement {
			return measurement{"Redo": now["Redo"], "Files": now["Files"], "Shrunk": now["Shrunk"], "Since": now["Since"], "Changed": now["Changed"]}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := agedPrimary(t, "CREATE TABLE shortened AS SELECT generate_series(1, 5000) v; CREATE TABLE early (v int); CREATE TABLE late (v int)",
				func(*member) ageing.Counters { return ageing.Counters{Object: 2_200_000_000} })
			read := func() (saved measurement) {
				check(json.Unmarshal(must(a.root.ReadFile(extentsFile)), &saved))
				return saved
			}
			earlier := read()
			a.sql("INSERT INTO early SELECT generate_series(1, 700)")
			a.checkpoint()
			a.sql("INSERT INTO late SELECT generate_series(1, 800); DELETE FROM shortened WHERE v > 3000")
			a.afterOthers("VACUUM shortened")
			a.sql("SELECT pg_logical_emit_message(true, '', '')")
			check(a.CheckUp(a.ctx))
			a = a.restartNode()
			check(a.write(extentsFile, string(must(json.Marshal(edit(read(), earlier)))), false))
			a.promote(4)
			a.expect("SELECT (SELECT count(*) FROM shortened), (SELECT count(*) FROM early), (SELECT count(*) FROM late)", "3000,700,800")
			check(errors.Join(a.Vouch(a.ctx), a.Damage()))
		})
	}
}

// The checkpoint has reserved the file's number, so no other member gives that out before the numbers have wrapped around.
func TestUnloggedFileGoesWhateverItsNumber(t *testing.T) {
	a := open(t, 0, options(t))
	check(a.Init(a.ctx))
	a.promote(2)
	a.sql("CREATE TABLE old AS SELECT generate_series(1, 2000) v; CREATE INDEX i ON old (v)")
	a.checkpoint()
	check(syscall.Kill(a.walWriter(), syscall.SIGSTOP))
	leftover := dataDir + "/" + must(query(a.ctx, a.session(), "BEGIN; CLUSTER old USING i; SELECT pg_relation_filepath('old')"))[0]
	a.Stop(0)
	if must(a.root.Stat(leftover)).Size() == 0 {
		t.Fatal("the file is empty, so this test no longer tests anything")
	}
	if a.fence(); a.exists(leftover) {
		t.Error("the file is still there")
	}
}

func TestLostFileOfAFrozenRowIsDamage(t *testing.T) {
	for name, since := range map[string]uint64{"that seems to lie ahead": 2_200_000_000, "whose id is in use again": 1<<32 - 10} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := agedPrimary(t, "CREATE TABLE t AS SELECT generate_series(1, 1000) v", func(m *member) ageing.Counters {
				return ageing.Counters{Transaction: since + must(strconv.ParseUint(m.sql("SELECT xmin FROM pg_class WHERE relname = 't'"), 10, 64))}
			})
			must(query(a.ctx, a.session(), "BEGIN; SELECT pg_current_xact_id()"))
			for i := range 20 {
				a.sql(fmt.Sprintf("CREATE TABLE later%d ()", i))
			}
			check(errors.Join(a.CheckUp(a.ctx), a.Damage(), a.root.Remove(a.fileOf("t"))))
			if err := errors.Join(a.CheckUp(a.ctx), a.Damage()); !errors.Is(err, ErrDamaged) {
				t.Errorf("the checkup gave %v", err)
			}
		})
	}
}
