package txn

import "github.com/sluicedb/sluice/internal/shardwire"

// HeldSince makes the commit fail if another session has kept a weak lock out since its time.
func (t *Txn) HeldSince(l shardwire.TableLock) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.core.HeldSince(l)
}
