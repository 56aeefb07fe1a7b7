package drive

import (
	"encoding/json"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestQuantilesAreNeverLowAndAtMostALittleHigh(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var h Histogram
	var all []float64
	for range 20_000 {
		d := time.Duration(math.Pow(10, 4+6*random.Float64()))
		h.Add(d)
		all = append(all, d.Seconds()*1000)
	}
	slices.Sort(all)
	for _, q := range []float64{0.01, 0.25, 0.5, 0.99, 0.999, 1} {
		exact := all[int(math.Ceil(q*float64(len(all))))-1]
		if got := float64(h.Quantile(q)); got < exact || got > exact*1.016+0.001 {
			t.Errorf("quantile %v is %v, and exactly %v", q, got, exact)
		}
	}
}

func TestZipfFollowsItsWeights(t *testing.T) {
	const ranks, draws = 1000, 1_000_000
	for _, exponent := range []float64{0, 0.7, 0.9, 0.99} {
		zipf, counts, total := NewZipf(ranks, exponent), make([]float64, ranks), 0.0
		for i := range draws {
			counts[zipf.Rank(float64(i)/draws)]++
		}
		for rank := range ranks {
			total += math.Pow(float64(rank+1), -exponent)
		}
		for rank, got := range counts {
			if want := draws * math.Pow(float64(rank+1), -exponent) / total; math.Abs(got/want-1) > 0.025 {
				t.Fatalf("exponent %v: rank %d came %v times, not %.0f", exponent, rank, got, want)
			}
		}
	}
}

// sampleReport is one second in which so many transactions took a millisecond, and so many were refused.
func sampleReport(process, processes int, quick, refused int64) *Report {
	h := &Histogram{}
	for range quick {
		h.Add(time.Millisecond)
	}
	for range refused {
		h.AddNever()
	}
	return &Report{Format: reportFormat, Includes: []int{process}, Processes: processes, Findings: newFindings(),
		Usage: Usage{CPU: map[string]float64{"shard": 2}, Stats: map[string]map[string]int64{"g": {"silent_retries": 7}}},
		Kinds: []KindTally{{Name: "k", Latency: h, Network: new(Histogram)}}, Seconds: []Second{{Tally: Tally{Statements: quick, Refused: refused}, Latency: h}}}
}

func TestRefusalsCountAsLate(t *testing.T) {
	if s := sampleReport(0, 1, 995, 5).Summarize(); !s.Holds {
		t.Errorf("half a percent refused: %+v", s.Latency)
	}
	if s := sampleReport(0, 1, 985, 15).Summarize(); s.Holds {
		t.Errorf("more than one percent refused: %+v", s.Latency)
	}
}

func TestReportsAddUpThroughJSON(t *testing.T) {
	var shares [2]Report
	for i := range shares {
		encoded, err := json.Marshal(sampleReport(i, 2, int64(100*(i+1)), 0))
		if err == nil {
			err = json.Unmarshal(encoded, &shares[i])
		}
		if err != nil || shares[i].validate() != nil || shares[i].Summarize().Holds {
			t.Fatalf("share %d: %v, or it holds without the other", i, err)
		}
	}
	if err := shares[0].Merge(&shares[1]); err != nil {
		t.Fatal(err)
	}
	if s := shares[0].Summarize(); !s.Holds || s.Goodput != 300 || s.Latency["k"].Count != 300 || s.GoodputPerCore != 75 || s.SilentRetries != 7 {
		t.Errorf("got %+v", s)
	}
	if shares[0].Merge(&shares[1]) == nil {
		t.Error("a process was counted twice")
	}
}

func TestSearchFindsTheHighestRateThatHolds(t *testing.T) {
	for _, first := range []float64{0, 500, 9000} {
		const closedLoop, limit = 2400, 1500
		best, err := search(first, func(rate float64) (*Report, error) {
			report := sampleReport(0, 1, closedLoop, 0)
			if rate > limit {
				report = sampleReport(0, 1, 100, 100)
			}
			report.Offered = rate
			return report, nil
		}, io.Discard)
		if err != nil || best.Offered > limit || best.Offered < limit/precision {
			t.Errorf("starting from %v: %v, %v", first, best.Offered, err)
		}
	}
}
