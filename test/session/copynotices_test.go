package session

import (
	"strings"
	"testing"
)

func TestACopyMayRaiseMoreNoticesThanFitInMemory(t *testing.T) {
	distribute(t, "noisy", "k int")
	c := connect(t, 0)
	c.Run(`create function tell() returns trigger language plpgsql as $$begin raise notice '%', repeat('x', 100000); return new; end$$;
		create trigger tell before insert on noisy for each row execute function tell()`)
	defer c.Run("drop function tell cascade")
	const rows = 700
	w := dial(t, cluster.DSNs()[0])
	w.send("Q copy noisy from stdin", "d 1"+strings.Repeat("\n2", rows-1), "c")
	if got := w.until("Z"); len(got) != len("GCZ")+rows || got[rows+1] != "C COPY 700" {
		t.Errorf("got %d messages, which end in %.200q", len(got), got[len(got)-2:])
	}
}
