package etcd

import (
	"context"
	"errors"
	"net"
	"os"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
)

// After one failure to accept, as when descriptors run out, etcd's listener takes no peer ever again. The member
// looks well until another needs to join. It cannot be stopped either, so the process has to end.
var errDeaf = errors.New("etcd takes no more connections from the other meta nodes")

const (
	knockInterval = time.Second
	maxKnocks     = 5
)

// watchListener closes the channel once the listener at addr has stopped accepting.
func watchListener(ctx context.Context, addr string) <-chan struct{} {
	deaf := make(chan struct{})
	go func() {
		for unanswered := 0; unanswered < maxKnocks; {
			if ignoresKnock(addr) && answersPromptly() {
				unanswered++
				continue
			}
			unanswered = 0
			if !alarm.Sleep(ctx, knockInterval) {
				return
			}
		}
		close(deaf)
	}()
	return deaf
}

// answersPromptly reports whether a listener of this process would, so that a starved one is not taken for deaf.
func answersPromptly() bool {
	const prompt = 50 * time.Millisecond
	control, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return false
	}
	defer control.Close()
	go func() {
		if conn, err := control.Accept(); err == nil {
			go conn.Close() //nolint:errcheck // the knock only waits for it
		}
	}()
	began := time.Now()
	return !ignoresKnock(control.Addr().String()) && time.Since(began) < prompt
}

// ignoresKnock sends what is not TLS, which a listener that works hangs up on.
func ignoresKnock(addr string) bool {
	conn, err := net.DialTimeout("tcp", addr, knockInterval)
	if err != nil {
		return os.IsTimeout(err) // its queue is full
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(knockInterval))
	if _, err = conn.Write([]byte("knock")); err == nil {
		_, err = conn.Read(make([]byte, 1))
	}
	return os.IsTimeout(err)
}
