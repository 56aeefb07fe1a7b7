package link

import (
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/secret"
)

func TestDialerClosesOnlyIdleLinks(t *testing.T) {
	key := secret.Generate()
	idleAddr, busyAddr := serve(t.Context(), t, key), serve(t.Context(), t, key)
	d := NewDialer(key)
	defer d.Close()
	d.idleLimit = 200 * time.Millisecond
	dial := func(addr string) *Conn {
		c, err := d.Conn(t.Context(), addr)
		if err != nil {
			t.Fatal(err)
		}
		return c
	}
	busy := dial(busyAddr)
	if _, err := busy.Open(newInbox()); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		select {
		case <-dial(idleAddr).Done():
		case <-time.After(time.Minute):
			t.Fatal("an idle link stays open")
		}
	}
	if err := busy.Err(); err != nil {
		t.Errorf("a link with a stream was closed: %v", err)
	}
}
