package boundary

// DefaultKeptInput is how much of a transaction's input a gateway keeps for replays.
const DefaultKeptInput = 16 << 20

// Input keeps what a client has sent in a transaction, so that it can be run again.
type Input struct {
	kept         Queue
	limit        int64
	lost, barred bool
}

// NewInput returns an Input that keeps at most limit bytes.
func (b *Budget) NewInput(limit int64) *Input { return &Input{kept: b.NewQueue(), limit: limit} }

// Keep adds p. Past the limit it drops everything, and the transaction cannot be replayed.
func (in *Input) Keep(p []byte) {
	if !in.lost && (in.kept.Len()+int64(len(p)) > in.limit || in.kept.Append(p) != nil) {
		in.kept.Truncate(0)
		in.lost = true
	}
}

// Bar rules out a replay of the transaction, which has done something that cannot be done again.
func (in *Input) Bar() { in.barred = true }

// Complete reports whether the transaction can be run again from what has been kept.
func (in *Input) Complete() bool { return !in.lost && !in.barred }

// Len returns how many bytes are kept.
func (in *Input) Len() int64 { return in.kept.Len() }

// ReadAt implements io.ReaderAt.
func (in *Input) ReadAt(p []byte, offset int64) (int, error) { return in.kept.ReadAt(p, offset) }

// Discard drops the first n bytes, which belong to transactions that have ended.
func (in *Input) Discard(n int64) {
	in.kept.Discard(n)
	in.barred = false
}

// Reset frees everything. Call it once the transaction is exposed or has ended.
func (in *Input) Reset() {
	in.kept.Truncate(0)
	in.lost, in.barred = false, false
}
