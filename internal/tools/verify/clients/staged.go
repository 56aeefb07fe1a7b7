package clients

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/tools/client"
)

// A commit takes about a millisecond from its timestamp to being visible, and other clients seldom fit in there.
// The scenes here stretch that time, with a READ COMMITTED statement of two steps that holds back commits on one cell.

const (
	sceneEvery = 200 * time.Millisecond
	// cue is the time between one actor's start and the next one's.
	cue = 20 * time.Millisecond
)

var (
	// holdBack sleeps on the shard of $1, and only then reads $2.
	holdBack = client.NewStatement(`WITH first AS MATERIALIZED (SELECT version, pg_sleep(0.2) FROM verify_cells WHERE id = $1)
		SELECT count(*) FROM verify_cells c JOIN first ON c.version >= first.version WHERE c.id IN ($2, $3)`)
	sleepAt = client.NewStatement("SELECT pg_sleep(0.12) FROM verify_cells WHERE id = $1")
)

// scene has cells of one shard, and two of another.
type scene struct {
	*worker
	held, free, mine, holders, far, farther, spare int64
}

func (w *worker) stageHeldCommits(ctx context.Context) { w.stage(ctx, scene.fork, scene.latePipeline) }

func (w *worker) stageRetries(ctx context.Context) { w.stage(ctx, scene.retriedAnnouncement) }

// stage plays one scene after another, each transaction in a session of its own.
func (w *worker) stage(ctx context.Context, plots ...func(scene) [][]step) {
	for round := 0; alarm.Sleep(ctx, sceneEvery); round++ {
		if w.followGeneration(); len(w.byShard) < 2 || w.current%hotEvery == hotEvery-1 {
			continue
		}
		shard := w.rand.IntN(len(w.byShard))
		near, far := w.byShard[shard], w.byShard[(shard+1)%len(w.byShard)]
		if len(near) < 4 || len(far) < 2 {
			continue // a half of a split shard can have fewer in one generation
		}
		w.perform(ctx, plots[round%len(plots)](scene{w, near[0], near[1], near[2], near[3], far[0], far[1], near[len(near)-1]}))
	}
}

func (w *worker) perform(ctx context.Context, scripts [][]step) {
	actors := make([]*worker, len(scripts))
	for i := range actors {
		actors[i] = w.newWorker(w.rand.Int())
		actors[i].home = w.session(i)
		actors[i].home.Literal = slices.ContainsFunc(scripts[i], func(s step) bool { return s.statement == notifyLiterally })
		defer actors[i].home.Close()
		_, _ = actors[i].home.Conn(ctx) // logging in takes longer than a cue; submit deals with a failure
	}
	var playing sync.WaitGroup
	for i, actor := range actors {
		playing.Go(func() { actor.submit(ctx, &actor.home, scripts[i]) })
		time.Sleep(cue)
	}
	playing.Wait()
}

// writes is a pipelined transaction that writes some cells, and then runs more steps.
func (s scene) writes(kind string, readCommitted bool, keys []int64, more ...step) []step {
	t := s.newTxn(kind)
	t.Keys = keys
	var steps []step
	for _, key := range keys {
		steps = append(steps, step{statement: writeCell, args: []int64{t.N, 0, key}})
	}
	return s.atLevel(t, readCommitted, true, append(steps, more...))
}

func (s scene) holder() []step {
	return s.writes("holder of commits", true, []int64{s.holders}, step{statement: holdBack, args: []int64{s.farther, s.held, s.farther}, note: expectRows(1)})
}

func (s scene) both() step { return step{statement: readPair, args: []int64{s.held, s.free}} }

// latePipeline has a pipeline's last read begin after two commits were acknowledged, of which the first is held back on its shard.
func (s scene) latePipeline() [][]step {
	sleep := step{statement: sleepAt, args: []int64{s.mine}, note: expectRows(1)}
	first := s.writes("held transfer", false, []int64{s.far, s.held})
	second := s.writes("write after a held transfer", false, []int64{s.free})
	return [][]step{s.writes("read after a sleep", true, []int64{s.mine}, sleep, s.both()), s.holder(), first, second}
}

// fork has a snapshot taken between two commits, of which the first is held back. A write by key then reads them both.
func (s scene) fork() [][]step {
	early := s.read(s.far)
	early.pause = 4 * cue
	snapshot := s.atLevel(s.newTxn("snapshot between two commits"), false, false, []step{early, s.both()})
	return [][]step{
		s.holder(), s.writes("held write", false, []int64{s.held}), snapshot, s.writes("write after a held one", false, []int64{s.free}),
		s.writeThatReads([]int64{s.held, s.free, s.mine}),
	}
}

// retriedAnnouncement has a NOTIFY that has been answered, and then a batch that loses a conflict before it has sent a result.
func (s scene) retriedAnnouncement() [][]step {
	t := s.newTxn("notifying write that is overtaken")
	t.Keys, t.Notifies = []int64{s.spare}, true
	script := s.atLevel(t, false, true, []step{
		{statement: notifyLiterally, args: []int64{t.N}},
		{statement: sleepAt, args: t.Keys, note: expectRows(1)}, {statement: writeCell, args: []int64{t.N, 0, s.spare}},
	})
	script[1].wait = true
	return [][]step{script, s.writes("write during a sleep", false, t.Keys)}
}
