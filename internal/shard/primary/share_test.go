package primary

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sluicedb/sluice/internal/link"
)

func TestASlowLinkKeepsOnlyItsOwnLargeMessagesWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		room, slow, sound := newLargeRoom(), new(link.Conn), new(link.Conn)
		waited := func(conn *link.Conn) time.Duration {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			began := time.Now()
			room.take(ctx, conn, 2<<20).release()
			return time.Since(began)
		}
		sending := room.take(t.Context(), slow, 2*largeBytes)
		sending.beginSending()
		if other, own := waited(sound), waited(slow); other != time.Second || own != time.Minute {
			t.Errorf("beside a message that is being sent, another link waited %v, and its own %v", other, own)
		}
		sending.release()

		unread := room.take(t.Context(), slow, largeBytes)
		if own := waited(slow); own != time.Second {
			t.Errorf("beside a message that PostgreSQL holds back, its link waited %v", own)
		}
		if unread.release(); len(room.links) != 0 || !room.node.TryAcquire(largeBytes) {
			t.Error("the room is not empty")
		}
	})
}
