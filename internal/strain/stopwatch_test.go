package strain

import (
	"os"
	"os/exec"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAStrainedStopwatchExcusesWaits(t *testing.T) {
	const limit = 100 * time.Millisecond
	idle := exec.CommandContext(t.Context(), "sleep", "1000")
	if err := idle.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = idle.Wait() }) // it was killed
	synctest.Test(t, func(t *testing.T) {
		easy, waiting, working := Watch(idle.Process.Pid, Easy), Watch(idle.Process.Pid, Busy), Watch(os.Getpid(), Busy)
		time.Sleep(2 * limit)
		if !easy.Exceeds(limit) || waiting.Exceeds(limit) {
			t.Errorf("a wait counts: %v with room, and %v without", easy.Exceeds(limit), waiting.Exceeds(limit))
		}
		for i := 0; !working.Exceeds(limit); i++ {
			if i > 1e8 {
				t.Fatal("work does not count")
			}
		}
		if time.Sleep(longestTurn); !waiting.Exceeds(limit) {
			t.Error("a long wait is excused")
		}
	})
}
