package timestamp

// Beat is what the oracle has said of a tick: that no term of any shard started after Started, up to and at Tick.
// That stays true, so any node may pass it on. The zero value says nothing.
type Beat struct {
	Tick, Started uint64
}

// Raise replaces b with a later beat.
func (b *Beat) Raise(other Beat) {
	if other.Tick > b.Tick {
		*b = other
	}
}
