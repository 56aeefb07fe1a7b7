package admit

import "github.com/sluicedb/sluice/internal/strain"

const (
	// These are the most refusals for each transaction served. While processors are short, each takes its time from those admitted.
	// A backlog then gets strainedRation until it has had the reserve, and lastingRation from there on.
	easyRation, strainedRation, lastingRation = 12, 6, 3
	// reserve is in intervals' worth of transactions.
	reserve = 1200
	// leastRation is for a whole interval.
	leastRation = 50
)

// ration paces refusals. Clients that come straight back may have a backlog, which only quick refusals clear,
// or be a closed loop, which would take any number. The lasting ration still sheds any load of up to four times what is served.
type ration struct {
	// spent is how much of the reserve has gone on refusals beyond the lasting ration.
	spent float64
}

// observe takes an interval that has lasted span times as long as it should, in which that many are usually served.
func (r *ration) observe(refusals int, served, span float64) {
	r.spent += float64(refusals)/max(served, leastRation/lastingRation) - lastingRation*span
	r.spent = min(max(r.spent, 0), reserve)
}

// allows returns how many may be refused in the next interval.
func (r *ration) allows(served float64, own strain.Level) float64 {
	each := float64(easyRation)
	if own != strain.Easy {
		each = min(lastingRation+reserve-r.spent, strainedRation)
	}
	return max(each*served, leastRation)
}
