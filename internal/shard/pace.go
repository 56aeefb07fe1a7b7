package shard

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
	"github.com/sluicedb/sluice/internal/cores"
	"github.com/sluicedb/sluice/internal/placement"
	"github.com/sluicedb/sluice/internal/shard/election"
	"github.com/sluicedb/sluice/internal/wal"
)

// A primary that commits can still be in a slow zone, or on a slow disk. It
// compares its pace with that of the standbys on other machines.
const (
	methodPing  = "member.ping"
	methodOffer = "member.offer"

	// A primary measures every paceInterval while it commits or seems slow, and else every idlePaceInterval.
	paceInterval     = time.Second
	idlePaceInterval = 5 * time.Second
	// slowPatience is short for long transactions, since all other clients suffer meanwhile.
	slowPatience = 1500 * time.Millisecond
	// drainTime is for the rows that a primary has sent to leave the network's queues.
	drainTime = 200 * time.Millisecond
)

// watchPace runs until ctx ends.
func (n *node) watchPace(ctx context.Context) {
	var slow slowness
	var measured time.Duration
	var committed wal.LSN
	for rest(ctx, paceInterval) {
		log := n.leadingLog()
		if log == nil || len(n.elsewhere()) == 0 {
			slow = slowness{}
			continue
		}
		before := committed
		committed = log.Durable()
		if committed == before && slow.own == nil && alarm.Now() < measured+idlePaceInterval {
			continue
		}
		measured = alarm.Now()
		own := n.ownPace(ctx)
		if !own.MaybeSlow() || crowdsItself() || log.IsCrowded() || !n.bothStandbysFollow() {
			slow = slowness{}
			continue
		}
		slow.add(own, n.offers(ctx))
		// Shards try their standbys in different orders, so that a slow zone's primaries do not all go to one other.
		for i := range n.size - 1 {
			to := (n.id.Index + 1 + (i+n.Shard)%2) % n.size
			own, _ := slow.own.Best()
			if theirs, ok := slow.standbys[to].Best(); ok && own.MuchSlowerThan(theirs) {
				if n.staysSlow(ctx, own, theirs) && !log.IsCrowded() {
					n.makeWay(ctx, to, own, theirs)
				}
				slow = slowness{}
			}
		}
	}
}

// slowness holds the rounds in a row in which the primary has seemed slow.
type slowness struct {
	own      placement.Paces
	standbys [election.MaxMembers]placement.Paces
}

func (s *slowness) add(own placement.Pace, offers map[int]placement.Pace) {
	s.own = s.own.With(own)
	for i := range s.standbys {
		if pace, ok := offers[i]; ok {
			s.standbys[i] = s.standbys[i].With(pace)
		} else {
			s.standbys[i] = nil
		}
	}
}

// bothStandbysFollow reports whether commits could do without this member. If not, they would wait for it as a standby too.
func (n *node) bothStandbysFollow() bool {
	return !slices.ContainsFunc(n.members(), func(i int) bool { return i != n.id.Index && !n.canYield(i) })
}

// crowdsItself reports whether the machine is full, and largely of this primary's own work, which would follow it to another.
func crowdsItself() bool {
	load := cores.Latest()
	return load.Spare < 0.2 && load.Running+load.Guests > 0.4*float64(cores.All.Count())
}

// staysSlow measures once more, with no results being streamed. Pings queue behind those, and would do so on any member.
func (n *node) staysSlow(ctx context.Context, own, theirs placement.Pace) bool {
	defer n.service.Hush()()
	return alarm.Sleep(ctx, drainTime+2*own.Network) && n.ownPace(ctx).MuchSlowerThan(theirs)
}

func (n *node) makeWay(ctx context.Context, to int, own, theirs placement.Pace) {
	slog.Warn("handing over to a much quicker member", "successor", n.peer(to).Name,
		"network", own.Network, "disk", own.Disk, "its_network", theirs.Network, "its_disk", theirs.Disk)
	// There is no checkpoint first, which on a slow disk would stop all commits.
	n.awaitLongTransactions(ctx, slowPatience)
	n.spareOwnMachine(ctx)
	n.setBack(placement.AfterSlowness)
	// Unlike a Yield, this keeps a member whose log ends beyond the others' out of the election.
	n.handle(election.StepDown{To: to})
}

// members returns the indexes of all.
func (n *node) members() []int { return []int{0, 1, 2}[:n.size] }

// elsewhere returns the members that are on another machine, or in another zone.
func (n *node) elsewhere() []int {
	return slices.DeleteFunc(n.members(), func(i int) bool { return siteOf(n.peer(i)) == siteOf(n.peer(n.id.Index)) })
}

// offers returns the pace of each standby elsewhere that could take over now.
func (n *node) offers(ctx context.Context) map[int]placement.Pace {
	return askEach(ctx, slices.DeleteFunc(n.elsewhere(), func(i int) bool { return !n.canYield(i) }),
		func(ctx context.Context, i int) (pace placement.Pace, err error) {
			err = n.dialer.Call(ctx, n.peer(i).Addr, methodOffer, struct{}{}, &pace)
			return pace, err
		})
}

func (n *node) answerOffer(ctx context.Context, _ struct{}) (placement.Pace, error) {
	if !n.welcomesPrimary() {
		return placement.Pace{}, errors.New("this member has been in trouble lately")
	}
	return n.pace(ctx), nil
}

// ownPace is a primary's, to be compared with those of nodes that have little to do.
func (n *node) ownPace(ctx context.Context) placement.Pace {
	load := cores.Latest()
	return n.pace(ctx).Unloaded(load.Running, load.Waiting)
}

func (n *node) pace(ctx context.Context) placement.Pace {
	disk := make(chan time.Duration)
	go func() { disk <- placement.Quickest(ctx, n.tryDisk) }()
	var group []string
	for i := range n.size {
		group = append(group, n.peer(i).Addr)
	}
	pace := placement.MeasureNetwork(ctx, group[n.id.Index], group, func(ctx context.Context, addr string) error {
		return n.dialer.Call(ctx, addr, methodPing, struct{}{}, &struct{}{})
	})
	pace.Disk = <-disk
	return pace
}

// tryDisk returns when ctx ends even if the disk hangs, and then fails until that write has ended.
func (n *node) tryDisk(ctx context.Context) error { return n.onDisk(ctx, n.postgres.TryDisk) }

func (n *node) onDisk(ctx context.Context, try func() error) error {
	select {
	case n.diskTrials <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	written := make(chan error, 1)
	go func() {
		written <- try()
		<-n.diskTrials
	}()
	select {
	case err := <-written:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// askEach asks all at once, and leaves out the members that fail or take over a second.
func askEach[M comparable, T any](ctx context.Context, members []M, ask func(context.Context, M) (T, error)) map[M]T {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	answers := map[M]T{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, i := range members {
		asking.Go(func() {
			if answer, err := ask(ctx, i); err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers[i] = answer
			}
		})
	}
	asking.Wait()
	return answers
}
