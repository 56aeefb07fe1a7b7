package shards

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/txid"
)

func TestSlowShardGetsOneBatchAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const questions, callTime = 500, time.Second
		calls, flying := 0, 0
		queue := &lookupQueue{send: func(batch shardwire.Lookup) (findings shardwire.Findings, err error) {
			calls++
			flying++
			if flying > 1 {
				t.Error("two batches are in flight")
			}
			time.Sleep(callTime)
			flying--
			if calls == 2 {
				return nil, errors.New("the link broke")
			}
			for _, id := range batch.IDs {
				if batch.Fence != (id.Seq%2 == 1) {
					t.Errorf("id %d is in the wrong kind of batch", id.Seq)
				}
				findings = append(findings, shardwire.Finding(id.Seq%4))
			}
			return findings, nil
		}}
		var asked []*question
		for i := range questions {
			var id txid.ID
			id.Seq = uint64(i)
			q := &question{ctx: t.Context(), id: id, fence: i%2 == 1, findings: make(chan shardwire.Finding, 1)}
			asked = append(asked, q)
			queue.add(q)
			time.Sleep(10 * time.Millisecond)
		}
		last := time.Now()
		for i, q := range asked {
			if got := <-q.findings; got != shardwire.Finding(i%4) {
				t.Errorf("question %d got finding %d", i, got)
			}
		}
		if waited := time.Since(last); waited > 3*(callTime+lookupRetry) {
			t.Errorf("the last answer came %v after the last question", waited)
		}
		time.Sleep(lookupRetry)
	})
}
