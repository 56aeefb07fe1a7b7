package pellbrook

import (
	"errors"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/sluicedb/sluice/internal/tools/bench/drive"
)

func newSale(scale float64, shards int) (*sale, *drive.Session) {
	env := &drive.Env{Layout: &drive.Layout{System: drive.Sluice, Shards: shards}, Processes: 1, Start: time.Now().Add(time.Hour)}
	d := newData(scale, shards)
	return &sale{data: d, env: env, market: newMarket(d, env)}, &drive.Session{Rand: rand.New(rand.NewPCG(1, 2))}
}

func TestTheMixHasItsShares(t *testing.T) {
	const draws = 200_000
	s, session := newSale(0.01, 8)
	shares, statements := make([]float64, len(kinds)), 0.0
	for range draws {
		next, err := s.next(session)
		if err != nil {
			t.Fatal(err)
		}
		shares[next.Kind] += 100.0 / draws
		statements += float64(next.Statements) / draws
	}
	for kind, want := range []float64{45, 20, 10, 10, 5, 5, 5} {
		if math.Abs(shares[kind]-want) > 0.4 {
			t.Errorf("%s is %.2f%%, not %v%%", kinds[kind].Name, shares[kind], want)
		}
	}
	if math.Abs(statements-meanStatements) > 0.02 {
		t.Errorf("%.3f statements a transaction, not %.3f", statements, meanStatements)
	}
}

func TestACheckoutTouchesTheShardsItDrew(t *testing.T) {
	for _, shards := range []int{2, 3, 4, 8, 64, 280} {
		s, session := newSale(0.01, shards)
		var missed int
		for range 50_000 {
			span, population := drawSpan(session.Rand), session.Rand.Int64N(s.populations)
			// The job has a hold for each checkout. Holds use up an event's quota too, which
			// retires it before only the listings of sellers on its own shard are left.
			_, _ = s.market.draw(session.Rand, population, 1)
			event, _ := s.market.draw(session.Rand, population, int32(max(span-2, 1)))
			listings, on := s.market.basket(session.Rand, event, max(span-2, 1))
			touched := map[int]bool{}
			for _, step := range s.steps(event, listings, s.market.buyer(session.Rand, population, on, span), firstNewOrder) {
				touched[s.env.Layout.ShardOf(step.Args[0])] = true
			}
			if len(touched) != min(span, shards) {
				missed++
			}
		}
		if missed > 0 {
			t.Errorf("with %d shards, %d of 50,000 checkouts touched another number", shards, missed)
		}
	}
}

func TestASoldOutEventIsReplacedUntilNoneIsLeft(t *testing.T) {
	s, session := newSale(0.0001, 8)
	var sold int64
	for ; ; sold++ {
		if _, err := s.market.draw(session.Rand, 0, 1); errors.Is(err, errSoldOut) {
			break
		}
	}
	if sold != s.events*sellable {
		t.Errorf("sold %d of %d", sold, s.events*sellable)
	}
}
