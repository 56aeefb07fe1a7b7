package transactions

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// The fault needs a read to be let go between two commits on its key, so many rounds are run.
func TestARepeatedReadHasEveryAcknowledgedCommit(t *testing.T) {
	reader := setUp(t, withoutTurns)
	writers := make([]*session, 6)
	for i := range writers {
		writers[i] = reader.another(i % 2)
	}
	count := reader.names.Replace("SELECT count(*) FROM @t WHERE id = %d")
	for key := 10_000; key < 11_500; key++ {
		var writing sync.WaitGroup
		var done atomic.Int32
		for i, w := range writers {
			writing.Go(func() {
				time.Sleep(time.Duration(i*(key%7)) * 100 * time.Microsecond)
				w.want(fmt.Sprintf("INSERT INTO @t VALUES (%d, 0)", key), "", "")
				done.Add(1)
			})
		}
		for int(done.Load()) < len(writers) {
			reader.Run(count, key)
		}
		writing.Wait()
		if got := reader.Int(count, key); got != len(writers) {
			t.Fatalf("%d inserts of key %d were acknowledged, and %d are read", len(writers), key, got)
		}
	}
}
