package stall

import (
	"slices"
	"time"

	"github.com/sluicedb/sluice/internal/alarm"
)

const (
	// calmPeriods are kept from before a stall, and show what is usual. One that outlasts longestStall periods is logged then.
	calmPeriods, longestStall = 6, 20
	// A node with fewer than fewestAnswers in a period has too little work to tell a stall from a slow statement.
	fewestAnswers = 20
	// In a stall at least stalledShare of the answers are late. If over usualShare are anyway, it is an overload or slow work.
	stalledShare, usualShare = 0.2, 0.05
	// Answers have nearly stopped at this share of the usual.
	stoppedShare = 0.25
)

// period is the time between two pulses.
type period struct {
	end           time.Time
	length        time.Duration
	answers, late int64
	causes        map[Cause]int64
	usage         usage
	// resumes says that answers had nearly stopped in the one before.
	resumes bool
	// sight is what a Look found at its end.
	sight string
}

func (p *period) addLate(cause Cause, count int64) {
	if count <= 0 {
		return
	}
	if p.causes == nil {
		p.causes = map[Cause]int64{}
	}
	p.causes[cause] += count
	p.late += count
}

// missedPulse means that the node itself did not run. Requests then wait in its sockets, where it cannot time them.
func (p *period) missedPulse() bool { return p.length > 2*alarm.Period }

func (p *period) isLate() bool {
	return p.missedPulse() || p.late >= fewestAnswers && (p.resumes || float64(p.late) >= stalledShare*float64(p.answers))
}

func sum(periods []period) (total period) {
	for _, p := range periods {
		total.end = p.end
		total.length += p.length
		total.answers += p.answers
		total.usage = total.usage.plus(p.usage, 1)
		for cause, count := range p.causes {
			total.addLate(cause, count)
		}
	}
	return total
}

// history finds stalls among periods. It does no I/O.
type history struct {
	calm []period
	// suspect has the periods since those, in which answers were late or had nearly stopped.
	suspect []period
	// stops counts the latest of them in which they had.
	stops int
}

// record is a stall, with the time before it.
type record struct{ before, during []period }

// isBusy reports whether the calm periods are such that a stall would show.
func (h *history) isBusy() bool {
	var answers, late int64
	for i := range h.calm {
		answers, late = answers+h.calm[i].answers, late+h.calm[i].late
	}
	return answers >= calmPeriods*fewestAnswers && float64(late) <= usualShare*float64(answers)
}

// add returns the stall that p has ended, if any. Answers that stop and are never late were not asked for.
func (h *history) add(p period) (ended *record) {
	if h.isBusy() && len(h.suspect) < longestStall {
		p.resumes = h.stops > 0
		if h.stops++; !h.hasStopped(&p) {
			h.stops = 0
		}
		if h.stops > 0 || p.isLate() {
			h.suspect = append(h.suspect, p)
			return nil
		}
	}
	if slices.ContainsFunc(h.suspect, func(p period) bool { return p.isLate() }) {
		ended = &record{slices.Clone(h.calm), h.suspect}
	}
	if len(h.suspect) == longestStall {
		h.calm = nil // this is the usual now
	}
	h.suspect, h.stops = nil, 0
	h.calm = append(slices.Delete(h.calm, 0, max(len(h.calm)+1-calmPeriods, 0)), p)
	return ended
}

func (h *history) hasStopped(p *period) bool {
	var usual int64
	for i := range h.calm {
		usual += h.calm[i].answers
	}
	return float64(p.answers) < stoppedShare*float64(usual)/float64(len(h.calm))
}

// wantsLook is true ever more seldom while answers stay away.
func (h *history) wantsLook() bool { return h.stops > 0 && h.stops&(h.stops-1) == 0 }

func (h *history) see(sight string) {
	if len(h.suspect) > 0 {
		h.suspect[len(h.suspect)-1].sight = sight
	}
}
