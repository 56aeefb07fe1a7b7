package admit

const (
	// A shard that serves up to fairShare times what those with room do is no hot spot.
	fairShare = 1.25
	// lasting is for how many intervals, less those between, a crowd must have been lopsided.
	lasting = 40
)

// load is what one line tells of its share of the work.
type load struct {
	// rate is that of one of its shards.
	rate    float64
	waiting int
	// ailing says that it is congested, and has lately been reported as Ailing. roomy says that it is neither, and has no queue.
	ailing, roomy bool
}

// balance finds a crowd that has gathered at a few bad shards. Sessions that use all shards end up there, in any
// kind of loop, and the sound shards then stand idle. Only refusals free those sessions. See journal/refusals.md.
type balance struct {
	// queued is the recent mean of those that began to wait, and roaming of those among them that came from another shard.
	queued, roaming float64
	score           int
}

func (b *balance) observe(d demand, held int) {
	follow(&b.queued, float64(d.queued), recentSpan)
	follow(&b.roaming, float64(d.roaming), recentSpan)
	if b.roaming > b.queued/4 && (2*held > d.standing || held > 0 && b.lopsided()) {
		b.score = min(b.score+1, 2*lasting)
	} else {
		b.score = max(b.score-1, 0)
	}
}

func (b *balance) lopsided() bool { return b.score >= lasting }

// heldUp counts those that wait for shards, or machines, which ail under no more than their share, if most have room.
func (b *balance) heldUp(loads []load) (waiting int) {
	// Once refusals have freed the sessions, those may well fill the sound ones.
	soundIsEnough := b.lopsided()
	var used, roomy, rate float64
	for _, l := range loads {
		if l.rate > 0.1 || l.waiting > 0 {
			if used++; l.roomy || soundIsEnough && !l.ailing {
				roomy, rate = roomy+1, rate+l.rate
			}
		}
	}
	for _, l := range loads {
		if l.ailing && 2*roomy >= used && l.rate*roomy <= fairShare*rate {
			waiting += l.waiting
		}
	}
	return waiting
}
