package txn

// NoteCopyWrite notes that a statement may write a shard's copy of a reference table.
func (t *Txn) NoteCopyWrite(shard int) {
	if t.copies == nil {
		t.copies = map[int]bool{}
	}
	t.copies[shard] = true
}

// CopiesWritten returns for how many shards that has been noted.
func (t *Txn) CopiesWritten() int { return len(t.copies) }
