package shards

// FailOver reports whether shards have standbys, one of which may take a primary's place.
func (c *Cluster) FailOver() bool { return c.topology.Current().Replicas > 1 }
