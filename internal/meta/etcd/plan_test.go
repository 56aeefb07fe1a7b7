package etcd

import "testing"

func TestOnlyNodesThatWaitCountAsEmpty(t *testing.T) {
	damaged, sound := state{Phase: waiting, Damaged: true}, state{Phase: waiting, Log: position{1, 1}}
	for other, want := range map[phase]bool{waiting: true, "": false, starting: false, running: false} {
		if got := (survey{damaged, sound, {Phase: other}}).lostTooMuch(); got != want {
			t.Errorf("beside a node in phase %q: %v", other, got)
		}
	}
}
