package shardwire

// Harmless is the Access of a gateway's own statement that runs no stored code, reads no user's rows, and leaves
// nothing on its backend. Without that, the backend could serve no other session afterwards.
var Harmless = Access{Code: NoCode, Care: Traceless | Sifted}

// OnlyCatalogs returns a for a statement that reads no table but the catalogs. It then waits only for commits that may have changed those.
func (a Access) OnlyCatalogs() Access {
	a.Proof, a.Keys, a.Reads = max(a.Proof, Proved), Keys{All: true}, Catalogs
	return a
}

// Traces returns only what a says of the backend. It suits a helping statement that evaluates a part of a's.
func (a Access) Traces() Access {
	return Access{Code: a.Code, Sequences: a.Sequences &^ Forgets, Care: a.Care & Traceless}
}
