package shards

import "time"

// farTrip is more than a round trip takes between the machines of one room.
const farTrip = 500 * time.Microsecond

// Far reports whether most primaries are far from this gateway, however idle they are. See journal/far-machines.md.
func (c *Cluster) Far() bool { return c.far.Load() }

// Space sets the time between the writes of the Short links, while they are Far.
func (c *Cluster) Space(every time.Duration) { c.spacing.Set(every) }

// noteDistance takes the round trip of a shard's new link.
func (c *Cluster) noteDistance(shard int, trip time.Duration) {
	c.peer(shard).far.Store(trip >= farTrip)
	c.mu.Lock()
	defer c.mu.Unlock()
	far, peers := 0, *c.peers.Load()
	for _, p := range peers {
		if p.far.Load() {
			far++
		}
	}
	c.far.Store(2*far > len(peers))
	c.spacing.Set(0)
}
