package pellbrook

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sluicedb/sluice/internal/tools/bench/drive"
)

const (
	hotSetLife = 30 * time.Second
	// sellable is how many of an event's listings may be held or sold. The rest
	// stay open, so a browse always finds ten and a hold always finds one.
	sellable     = 900
	maxItems     = 6
	contestShare = 0.01 // of checkouts, which go for the listing that the last one took
	maxDraws     = 20_000
)

var errSoldOut = errors.New("every event has sold out; use a larger --scale or a shorter run")

// listingSet has a bit for each loaded listing of an event.
type listingSet [(listingsPerEvent + 63) / 64]uint64

func (s *listingSet) add(listing int64) { s[listing/64] |= 1 << (listing % 64) }

func (s *listingSet) has(listing int64) bool {
	return listing >= 0 && listing < listingsPerEvent && s[listing/64]>>(listing%64)&1 != 0
}

// stock is what this process knows of one event.
type stock struct {
	used atomic.Int32 // listings promised to holds and checkouts

	mu        sync.Mutex
	taken     listingSet // chosen by a checkout
	contested listingSet // chosen by two
	sold      listingSet // by a checkout that is known to have committed
	last      int64      // the latest taken, plus one
}

// market chooses events and listings. Each process sells its own share of
// every event's listings, so processes need not talk to each other.
type market struct {
	data
	env    *drive.Env
	ranks  drive.Zipf
	stocks []stock
	quota  int32
}

func newMarket(d data, env *drive.Env) *market {
	return &market{d, env, drive.NewZipf(d.events, 0.9), make([]stock, d.events*d.populations), int32(sellable / env.Processes)}
}

// draw picks an event by popularity, and sets so many of its listings aside.
// When an event sells out another takes over its rank, so the skew and the
// work in each transaction stay the same throughout a run.
func (m *market) draw(random *rand.Rand, population int64, listings int32) (event int64, err error) {
	epoch := drive.Mix(int64(m.env.Seed), int64(max(time.Since(m.env.Start), 0)/hotSetLife))
	rank := m.ranks.Rank(random.Float64())
	event = (epoch + rank) % m.events
	for successor := range int64(maxDraws) {
		used := &m.stocks[population*m.events+event].used
		if used.Load() < m.quota && (listings == 0 || used.Add(listings) <= m.quota) {
			return population*m.events + event, nil
		}
		event = drive.Mix(epoch+successor, rank) % m.events
	}
	return 0, errSoldOut
}

// basket chooses listings whose sellers lie on different shards, none of them
// the event's, as far as the cluster has shards. It also returns all those shards.
func (m *market) basket(random *rand.Rand, event int64, items int) (listings []int64, shards []int) {
	layout, s := m.env.Layout, &m.stocks[event]
	shards = append(make([]int, 0, items+1), layout.ShardOf(event))
	take := func(listing int64, anywhere bool) {
		shard := layout.ShardOf(m.sellerOf(event, listing))
		if !slices.Contains(shards, shard) {
			shards = append(shards, shard)
		} else if !anywhere {
			return
		}
		listings = append(listings, listing)
		s.taken.add(listing)
		s.last = listing + 1
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.last > 0 && random.Float64() < contestShare {
		if take(s.last-1, layout.Shards == 1); len(listings) > 0 {
			s.contested.add(listings[0])
		}
	}
	processes, process := int64(m.env.Processes), int64(m.env.Process)
	share := listingsPerEvent / processes
	first := random.Int64N(share)
	// A second pass over the share takes any seller.
	for i := int64(0); len(listings) < items; i++ {
		if listing := (first+i)%share*processes + process; !s.taken.has(listing) {
			take(listing, i >= share || len(shards) == layout.Shards)
		}
	}
	slices.Sort(listings)
	return listings, shards
}

// buyer picks an account that brings the transaction to so many shards, if it can.
func (m *market) buyer(random *rand.Rand, population int64, shards []int, span int) (account int64) {
	elsewhere := len(shards) < min(span, m.env.Layout.Shards)
	for range maxDraws {
		account = m.anyAccount(random, population)
		if slices.Contains(shards, m.env.Layout.ShardOf(account)) != elsewhere {
			break
		}
	}
	return account
}

func (m *market) anyAccount(random *rand.Rand, population int64) int64 {
	return population*m.accounts + random.Int64N(m.accounts)
}

// unsold picks a listing that no checkout of this process has chosen.
func (m *market) unsold(random *rand.Rand, event int64) int64 {
	s := &m.stocks[event]
	s.mu.Lock()
	defer s.mu.Unlock()
	listing := random.Int64N(listingsPerEvent)
	for s.taken.has(listing) {
		listing = (listing + 1) % listingsPerEvent
	}
	return listing
}

func (m *market) markSold(event int64, listings []int64) {
	s := &m.stocks[event]
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, listing := range listings {
		s.sold.add(listing)
	}
}

func (m *market) knownSold(event int64) listingSet {
	s := &m.stocks[event]
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.sold
}

func (m *market) anyContested(event int64, listings []int64) bool {
	s := &m.stocks[event]
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(listings, s.contested.has)
}
