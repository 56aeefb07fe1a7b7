package shardwire

// Harmless is the Access of a gateway's own statement that runs no stored code and leaves
// nothing on its backend. Without that, the backend could serve no other session afterwards.
var Harmless = Access{Traceless: true, NoCode: true}

// Traces returns only what a says of the backend. It suits a helping statement that evaluates a part of a's.
func (a Access) Traces() Access {
	return Access{Traceless: a.Traceless, NoCode: a.NoCode, Draws: a.Draws, Recalls: a.Recalls}
}
