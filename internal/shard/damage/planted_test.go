package damage

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

type change struct{ file, old, new string }

// plantedBugs come with the tests of package postgres that must then fail.
var plantedBugs = []struct {
	name, caughtBy string
	changes        []change
}{
	{"a bound counts before its checkpoint", "TestLossOfPowerOnAllMembersRaisesNoAlarm", []change{
		{"journal.go", "set.RollBack(from.LSN)", "set.RollBack(marks.Noted.LSN)"},
	}},
	{"bounds are kept through a rewind", "TestRewindTakesItsSourcesBounds", []change{
		{"../postgres/rewind.go", "	before, err := s.data().Inventory()", "kept, _ := s.root.ReadFile(dataDir + \"/\" + damage.JournalFile); before, err := s.data().Inventory()"},
		{"../postgres/rewind.go", `crashpoint.Reach("rewind-copied")`, `s.write(dataDir+"/"+damage.SourceFile, string(kept), true)`},
		{"journal.go", "set.RollBack(from.LSN)", "set.RollBack(marks.Noted.LSN)"},
	}},
	{"bounds are ahead of replay", "TestNothingThatPostgresWritesContradictsTheWAL", []change{
		{"tracker.go", "return max(beforeCurrent,", "return max(math.MaxUint64, beforeCurrent,"},
	}},
	{"the record that is being replayed counts", "TestRecordThatIsBeingReplayedGivesNoBound", []change{
		{"tracker.go", "max(t.control.recovered.LSN, 1) - 1", "t.control.recovered.LSN"},
	}},
	{"a read is judged by bounds that lag", "TestPrimaryKnowsAWriteAsSoonAsItIsFlushed", []change{
		{"judge.go", "t.lockAfter(readSteps)", "t.mu.Lock()"},
	}},
	{"a quick check takes the WAL for unchanged", "TestQuickCheckKnowsAWriteAsSoonAsItIsFlushed", []change{
		{"tracker.go", "t.files.IsBlank(t.scanner.At())", "true"},
	}},
	{"what replay has yet to reach excuses nothing", "TestLossOfPowerOnAllMembersRaisesNoAlarm", []change{
		{"judge.go", "t.set.Foresee(r, nil)", ""},
		{"judge.go", "t.set.Foresee(r, loss)", ""},
	}},
	{"a rewound member gets no bounds", "TestRewoundMemberKnowsItsColdPages", []change{
		{"journal.go", "t.data.Open(SourceFile)", "t.data.Open(JournalFile)"},
	}},
}

// planted returns the changed sources, by path.
func planted(t *testing.T, changes []change) map[string]string {
	sources := map[string]string{}
	for _, c := range changes {
		path, _ := filepath.Abs(c.file)
		if sources[path] == "" {
			source, _ := os.ReadFile(path)
			sources[path] = string(source)
		}
		if strings.Count(sources[path], c.old) != 1 {
			t.Fatalf("%s no longer has %q just once, so plant this bug anew", c.file, c.old)
		}
		sources[path] = strings.Replace(sources[path], c.old, c.new, 1)
	}
	return sources
}

func TestEachPlantedBugStillApplies(t *testing.T) {
	for _, bug := range plantedBugs {
		planted(t, bug.changes)
	}
}

//test:planted
func TestPlantedBugsAreCaught(t *testing.T) {
	if testing.Short() {
		t.Skip("needs PostgreSQL, and builds its package once for each")
	}
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			write := func(content string) string {
				path := filepath.Join(t.TempDir(), "file")
				if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
					t.Fatal(err)
				}
				return path
			}
			replaced := planted(t, bug.changes)
			for path, source := range replaced {
				replaced[path] = write(source)
			}
			overlay, _ := json.Marshal(map[string]any{"Replace": replaced})
			output, _ := exec.CommandContext(t.Context(), "go", "test", "-v", "-count=1", "-vet=off", "-overlay", write(string(overlay)),
				"-run", bug.caughtBy, "../postgres").CombinedOutput()
			if strings.Contains(string(output), "--- SKIP") {
				t.Skip("needs the page guard")
			}
			if !strings.Contains(string(output), "--- FAIL: "+bug.caughtBy) {
				t.Errorf("%s did not fail:\n%s", bug.caughtBy, output[max(0, len(output)-2000):])
			}
		})
	}
}
