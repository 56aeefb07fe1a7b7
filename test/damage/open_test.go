package damage_test

import (
	"os"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

func TestHandlerThatMeetsAMissingFile(t *testing.T) {
	c, wrong := coldTable(t).cluster, false
	// The node looks for missing files every second, and may come first.
	for attempt := 0; attempt < 5 && !wrong; attempt++ {
		s := newScene(t, c)
		file := s.fileOf("things")
		s.restart() // so that no backend has it open
		s.must(os.Remove(file))
		s.Run(storeCount)
		testcluster.Eventually(t, "a new copy", func() bool {
			_, err := os.Stat(file)
			return err == nil
		})
		wrong = s.Int("SELECT n FROM answers") != 2000
	}
	testcluster.KnownBug(t, "handler-catches-missing-file", wrong)
}
