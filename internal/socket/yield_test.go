package socket_test

import (
	"os"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/sluicedb/sluice/internal/socket"
)

// With runtime.Gosched, the reader waits for thousands of turns.
func TestYieldLetsAReaderHaveItsInput(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer w.Close()
	var heard atomic.Int64
	go func() {
		defer r.Close()
		for n, _ := r.Read(make([]byte, 1)); n > 0; n, _ = r.Read(make([]byte, 1)) {
			heard.Add(1)
		}
	}()
	const rounds = 100
	turns := 0
	for sent := range int64(rounds) {
		if _, err := w.Write([]byte{0}); err != nil {
			t.Fatal(err)
		}
		for ; heard.Load() == sent; turns++ {
			socket.Yield()
		}
	}
	if turns > 5*rounds {
		t.Errorf("%d messages took %d turns", rounds, turns)
	}
}
