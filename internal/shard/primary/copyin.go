package primary

import (
	"github.com/sluicedb/sluice/internal/pgwire"
	"github.com/sluicedb/sluice/internal/shard/pool"
	"github.com/sluicedb/sluice/internal/shardwire"
)

func (x *relay) stopPump() {
	x.t.mu.Lock()
	defer x.t.mu.Unlock()
	x.job.pumpStopped = true
	x.pumpWake.ring()
}

// pump writes a COPY statement, its input as it comes, and then the rest of
// the pipeline. It has a goroutine of its own since PostgreSQL may answer at any point.
func (b *branch) pump(backend *pool.Backend, head, rest []byte, done chan<- struct{}) {
	defer close(done)
	backend.Write(head)
	var out []byte
	for {
		b.t.mu.Lock()
		input, wake := b.input, b.pumpWake
		stop := b.job.pumpStopped || b.job.interrupted
		b.input = nil
		b.t.mu.Unlock()
		if stop {
			backend.Write(append(pgwire.Append(nil, 'f', []byte("canceled\x00")), rest...))
			return
		}
		if len(input) == 0 {
			<-wake
		}
		for _, data := range input {
			if len(data) == 0 {
				backend.Write(append(pgwire.Append(nil, 'c', nil), rest...))
				return
			}
			out = pgwire.Append(out[:0], 'd', data)
			backend.Write(out)
			b.stream.Send(shardwire.Credit(len(data)))
		}
	}
}
