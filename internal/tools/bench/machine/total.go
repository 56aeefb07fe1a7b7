package machine

import (
	"bufio"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
)

// total adds up one machine's samples within a span.
type total struct {
	name    string
	cores   float64
	seconds float64
	kernel  Kernel
	use     map[Owner]Use
	// alive is how many seconds each owner's processes lived, together.
	alive map[Owner]float64
	trips []float64
	// counters are summed over the machine's nodes.
	counters map[string]float64
}

// span is the Unix times between which samples count.
type span struct{ from, to float64 }

// holds goes by the sample's middle, since a busy machine takes its samples a little late.
func (s span) holds(sample *Sample) bool {
	middle := sample.At - sample.Seconds/2
	return s.from <= middle && middle < s.to
}

func readTotal(file string, within span) (*total, error) {
	f, err := os.Open(file)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	var in io.Reader = bufio.NewReader(f)
	if strings.HasSuffix(file, ".gz") {
		if in, err = gzip.NewReader(in); err != nil {
			return nil, err
		}
	}
	t := &total{kernel: Kernel{}, use: map[Owner]Use{}, alive: map[Owner]float64{}, counters: map[string]float64{}}
	for decoder := json.NewDecoder(in); ; {
		var sample Sample
		// A recorder that is killed may leave half a line.
		if err := decoder.Decode(&sample); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			break
		} else if err != nil {
			return nil, err
		}
		if within.holds(&sample) {
			t.add(&sample)
		}
	}
	if !(t.seconds > 0 && t.cores > 0) {
		return nil, fmt.Errorf("it has no sample between the Unix times %.0f and %.0f", within.from, within.to)
	}
	slices.Sort(t.trips)
	return t, nil
}

func (t *total) add(s *Sample) {
	t.name, t.cores = s.Machine, float64(s.Cores)
	t.seconds += s.Seconds
	t.trips = append(t.trips, s.RoundTrips...)
	for name, value := range s.Kernel {
		t.kernel[name] += value
	}
	for _, g := range s.Groups {
		t.use[g.Owner] = t.use[g.Owner].plus(g.Use, 1)
		t.alive[g.Owner] += float64(g.Processes) * s.Seconds
	}
	for _, metrics := range s.Metrics {
		for series, value := range metrics {
			if isCounter(series) {
				t.counters[series] += value
			}
		}
	}
}

// rate is a counter's growth in a second. For a time, that is a number of cores.
func (t *total) rate(counter string) float64 { return t.kernel[counter] / t.seconds }

// share is the percentage of the processors' time.
func (t *total) share(counters ...string) (percent float64) {
	for _, counter := range counters {
		percent += 100 * t.rate(counter) / t.cores
	}
	return percent
}

// sent goes by the busiest interface but the loopback, since a tunnel's traffic crosses several.
func (t *total) sent(counter string) (rate float64) {
	for name := range t.kernel {
		if strings.HasPrefix(name, counter) && name != counter+"lo" {
			rate = max(rate, t.rate(name))
		}
	}
	return rate
}

// queued is the mean number of threads that were ready and had no processor.
func (t *total) queued() (threads float64) {
	for _, use := range t.use {
		threads += use.Queued / t.seconds
	}
	return threads
}

// kind is what the machine is there for.
func (t *total) kind() string {
	has := map[string]bool{}
	for owner := range t.use {
		has[owner.Role] = true
	}
	switch {
	case has[primary] || has[standby]:
		return "members"
	case has[gateway]:
		return gateway
	case has[meta]:
		return meta
	case has[client]:
		return client
	}
	return other
}

// leads gives the share of the time for which each shard's primary was here.
func (t *total) leads() map[string]float64 {
	shards := map[string]float64{}
	for owner, seconds := range t.alive {
		if owner.Role == primary && owner.Part == nodePart {
			shards[owner.Shard] += min(seconds/t.seconds, 1)
		}
	}
	return shards
}

// quantile takes sorted values, and gives 0 if there are none.
func quantile(sorted []float64, q float64) float64 {
	if len(sorted) == 0 {
		return 0
	}
	return sorted[max(int(math.Ceil(q*float64(len(sorted))))-1, 0)]
}
