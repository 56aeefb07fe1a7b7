package election

import (
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/shard/floor"
)

// afterReading goes on with a task once a former primary has read its files.
func (n *node) afterReading(j *job, usual time.Duration, do func()) {
	n.later(max(n.readUntil-n.now, 0), func() { n.step(j, usual, do) })
}

// unread is asked at the end of a Fence. The first one of a former primary begins its reading.
func (n *node) unread() bool {
	if !n.disk.led {
		n.readUntil = 0
	} else if n.readUntil == 0 {
		n.readUntil = n.now + n.readTime
	}
	return n.now < n.readUntil
}

func (n *node) fetch(j *job) {
	source := n.current[j.Leader.Index]
	log := source.disk.log[:min(int(j.Target), len(source.disk.log))]
	isSound := len(log) > 0 && log[len(log)-1].timeline == j.Position.Timeline && source.disk.bad == 0
	fetched := isSound && !source.dead && n.reaches(source) && source.reaches(n) && n.running && isPrefix(n.disk.log, log)
	if fetched {
		n.figures.Fetches++
		n.disk.log = log
	}
	n.finish(Finished{Failed: !fetched})
}

// losePower leaves the primary with WAL that it has not sent.
func (w *world) losePower() {
	w.primary().write()
	for _, n := range w.current {
		w.kill(n)
		*n.memory = floor.Record{}
	}
	w.restartDead()
}

func TestShardServesBeforeItsFormerPrimaryHasReadItsFiles(t *testing.T) {
	searchCalm(t, func(w *world) {
		w.readTime = time.Hour
		if w.losePower(); !w.commitsWithin(2 * time.Second) {
			w.fail("the shard waits for the reading")
		}
	})
}

// leadsFromLessThanItReported has a standby win by its first report, and lose its last commits while it fetches.
func leadsFromLessThanItReported(w *world) {
	ahead, behind := w.standbys()
	old := len(ahead.disk.log)
	behind.diskHangsUntil = w.now + time.Second
	w.run(time.Second - time.Millisecond)
	former := w.primary()
	former.write()
	former.crashPostgres()
	w.readTime, former.mute = time.Second, true
	// The candidate's word is late, and the former primary is heard first.
	for end := w.now + 5*time.Second; behind.member.winner != ahead.id; w.run(time.Millisecond / 10) {
		if w.now > end {
			former.mute = false
			return
		}
	}
	ahead.member.fetchedFrom, ahead.member.fenced = ahead.member.fenced, nil
	if w.cutTo(ahead, old); w.bug == leadFromLess {
		ahead.member.fetchedFrom = nil
	}
	ahead.handle(Tick{})
	former.mute = false
}
