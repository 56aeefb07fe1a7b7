package outcome

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/shardwire"
	"github.com/sluicedb/sluice/internal/txid"
)

func TestManyGatewaysShareTheStatementsOfTheirLookups(t *testing.T) {
	const gateways, each = 100, 5
	var f queue[shardwire.Findings, shardwire.Finding]
	var statements atomic.Int64
	lookup := func(q shardwire.Lookup) (findings shardwire.Findings, _ error) {
		statements.Add(1)
		time.Sleep(2 * time.Millisecond)
		for _, id := range q.IDs {
			findings = append(findings, shardwire.Finding(id.Seq%4))
		}
		return findings, nil
	}
	var all sync.WaitGroup
	for range gateways {
		all.Go(func() {
			for range each {
				time.Sleep(rand.N(100 * time.Millisecond))
				id := txid.ID{Key: txid.Key{Seq: rand.Uint64()}}
				if got, err := f.ask(shardwire.Lookup{IDs: []txid.ID{id}}, lookup); len(got) != 1 || got[0] != shardwire.Finding(id.Seq%4) {
					t.Errorf("%v got %v, %v", id, got, err)
				}
			}
		})
	}
	if all.Wait(); statements.Load() > gateways*each/10 {
		t.Errorf("%d statements were run", statements.Load())
	}
}

func TestOneGatewaysLookupsMakeNoPause(t *testing.T) {
	var f queue[shardwire.Findings, shardwire.Finding]
	_, err := f.ask(shardwire.Lookup{IDs: make([]txid.ID, 16)}, func(q shardwire.Lookup) (shardwire.Findings, error) {
		return make(shardwire.Findings, len(q.IDs)), nil
	})
	if pause := time.Until(f.notBefore); err != nil || pause > 0 {
		t.Errorf("the next waits %v, after %v", pause, err)
	}
}
