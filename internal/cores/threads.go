package cores

// Threads, nests and seats grow at once, and shrink only after calmPeriods in a row with room to spare.
const calmPeriods = 5

// threadCount chooses GOMAXPROCS.
type threadCount struct{ now, most, calm int }

// fit takes the processors that the process has used, and reports whether the count changed.
func (t *threadCount) fit(used float64) bool {
	before := t.now
	if t.calm++; used >= float64(t.now-1) {
		t.calm = 0
	}
	switch {
	case used > 0.95*float64(t.now):
		t.now = min(t.most, t.now+(t.now+1)/2)
	case t.calm >= calmPeriods:
		t.now--
	}
	return t.now != before
}
