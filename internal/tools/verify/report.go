package verify

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/sluicedb/sluice/internal/tools/verify/history"
)

// Report is what --json writes.
type Report struct {
	Seed         uint64 `json:"seed"`
	Transactions int    `json:"transactions"`
	// Commits counts acknowledged transactions that wrote, and Reads statements that only read.
	Commits int `json:"commits"`
	Reads   int `json:"reads"`
	// Endings counts the transactions that failed, by SQLSTATE.
	Endings map[string]int `json:"endings"`
	// Faults is by kind.
	Faults map[string]*FaultFigures `json:"faults"`
	// Slowest describes the transaction that had the longest of all those waits, and the faults that it lasted through.
	Slowest string `json:"slowest,omitempty"`
	history.Verdict
	// Notes are violations of what is not promised.
	Notes []history.Violation `json:"notes"`
}

// FaultFigures describes the faults of one kind.
type FaultFigures struct {
	Count int `json:"count"`
	// Outages holds, in order of length, the seconds for which the shard of each primary that was struck committed nothing.
	Outages []float64 `json:"outage_seconds"`
	// Waits holds, likewise, each fault's longest wait for a reply from a gateway that it spared.
	// That bounds how long a dead gateway's locks and prepared transactions held anyone up.
	Waits []float64 `json:"wait_seconds"`
}

func newReport(seed uint64, h *history.History, outage func(history.Fault) time.Duration, strict bool) *Report {
	r := &Report{Seed: seed, Transactions: len(h.Txns), Endings: map[string]int{}, Faults: map[string]*FaultFigures{}, Verdict: h.Check()}
	all := r.Violations
	r.Violations = nil
	for _, violation := range all {
		if violation.Check == history.StrictOrder && !strict {
			r.Notes = append(r.Notes, violation)
		} else {
			r.Violations = append(r.Violations, violation)
		}
	}
	for _, t := range h.Txns {
		if t.Code != "" {
			r.Endings[t.Code]++
		} else if t.Outcome == history.Committed && len(t.Keys) > 0 {
			r.Commits++
		}
		r.Reads += t.Reads()
	}
	waits, waiters := longestWaits(h)
	if len(waits) > 0 && slices.Max(waits) > 0 {
		i := slices.Index(waits, slices.Max(waits))
		end := waiters[i].End
		r.Slowest = fmt.Sprint(waiters[i])
		for ; i < len(h.Faults) && h.Faults[i].Start < end; i++ {
			r.Slowest += fmt.Sprint("\n  during ", h.Faults[i])
		}
	}
	for i, fault := range h.Faults {
		if r.Faults[fault.Kind] == nil {
			r.Faults[fault.Kind] = &FaultFigures{}
		}
		figures := r.Faults[fault.Kind]
		figures.Waits = append(figures.Waits, waits[i].Seconds())
		slices.Sort(figures.Waits)
		if figures.Count++; fault.Shard >= 0 {
			for end := fault.Shard + max(fault.Shards, 1); fault.Shard < end; fault.Shard++ {
				figures.Outages = append(figures.Outages, outage(fault).Seconds())
			}
			slices.Sort(figures.Outages)
		}
	}
	return r
}

// longestWaits charges each batch to the fault that was under way, or was next, when it was sent.
func longestWaits(h *history.History) (waits []time.Duration, waiters []*history.Txn) {
	waits, waiters = make([]time.Duration, len(h.Faults)), make([]*history.Txn, len(h.Faults))
	for _, t := range h.Txns {
		note := func(sent, answered history.Time) {
			i := sort.Search(len(h.Faults), func(i int) bool { return h.Faults[i].End >= sent })
			if i < len(waits) && answered > h.Faults[i].Start && answered-sent > waits[i] &&
				!slices.Contains(h.Faults[i].Nodes, fmt.Sprint("gateway-", t.Gateway)) {
				waits[i], waiters[i] = answered-sent, t
			}
		}
		if strings.HasSuffix(t.Kind, "export") { // slow on purpose
			continue
		}
		note(t.LastSent, t.End)
		for _, s := range t.Statements {
			note(s.Sent, s.Answered)
		}
	}
	return waits, waiters
}

func medianAndWorst(seconds []float64) string {
	if len(seconds) == 0 {
		return ""
	}
	return fmt.Sprintf("%.2f / %.2f", seconds[len(seconds)/2], seconds[len(seconds)-1])
}

func (r *Report) print(out io.Writer) {
	fmt.Fprintf(out, "seed %d: %d transactions, with %d acknowledged commits and %d reads\n", r.Seed, r.Transactions, r.Commits, r.Reads)
	for _, code := range slices.Sorted(maps.Keys(r.Endings)) {
		fmt.Fprintf(out, "  %d ended with %s\n", r.Endings[code], code)
	}
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	if len(r.Faults) > 0 {
		fmt.Fprint(w, "\nfault\tcount\tshard's outage, s\tlongest wait, s (median / worst)\n")
	}
	for _, kind := range slices.Sorted(maps.Keys(r.Faults)) {
		f := r.Faults[kind]
		fmt.Fprintf(w, "%s\t%d\t%s\t%s\n", kind, f.Count, medianAndWorst(f.Outages), medianAndWorst(f.Waits))
	}
	fmt.Fprint(w, "\ncheck\texamined\tbroken\tpromise\n")
	for _, promise := range history.Promises {
		fmt.Fprintf(w, "%s\t%d\t%d\t%s\n", promise.Check, r.Examined[promise.Check], r.Broken[promise.Check], promise.Text)
	}
	_ = w.Flush()
	if r.Slowest != "" {
		fmt.Fprintln(out, "\nlongest wait:", r.Slowest)
	}
	for _, note := range r.Notes {
		fmt.Fprintf(out, "\nnote, %s: %s\n", note.Check, note.Evidence)
	}
	for _, violation := range r.Violations {
		fmt.Fprintf(out, "\nBROKEN %s: %s\n", violation.Check, violation.Evidence)
	}
	if len(r.Violations) == 0 {
		fmt.Fprintln(out, "\nevery promise held")
	}
}

// writeJSON writes one value a line.
func writeJSON[T any](path string, values ...T) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	buffer := bufio.NewWriter(file)
	encoder := json.NewEncoder(buffer)
	for i := 0; i < len(values) && err == nil; i++ {
		err = encoder.Encode(values[i])
	}
	return errors.Join(err, buffer.Flush(), file.Close())
}

func writeRecord(dir string, h *history.History) error {
	return errors.Join(
		writeJSON(filepath.Join(dir, "transactions.jsonl"), h.Txns...), writeJSON(filepath.Join(dir, "lookups.jsonl"), h.Lookups...),
		writeJSON(filepath.Join(dir, "faults.jsonl"), h.Faults...), writeJSON(filepath.Join(dir, "final.json"), h.Final),
		writeJSON(filepath.Join(dir, "listeners.jsonl"), h.Listeners...), writeJSON(filepath.Join(dir, "feed.jsonl"), h.Feed...))
}
