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
	history.Verdict
}

// FaultFigures describes the faults of one kind.
type FaultFigures struct {
	Count int `json:"count"`
	// Outages holds, in order of length, the seconds for which the shard of each primary that was struck committed nothing.
	Outages []float64 `json:"outage_seconds"`
}

func newReport(seed uint64, h *history.History, outage func(history.Fault) time.Duration) *Report {
	r := &Report{Seed: seed, Transactions: len(h.Txns), Endings: map[string]int{}, Faults: map[string]*FaultFigures{}, Verdict: h.Check()}
	for _, t := range h.Txns {
		if t.Code != "" {
			r.Endings[t.Code]++
		} else if t.Outcome == history.Committed && len(t.Keys) > 0 {
			r.Commits++
		}
		for _, s := range t.Statements {
			if !s.Write && s.Rows > 0 {
				r.Reads++
			}
		}
	}
	for _, fault := range h.Faults {
		if r.Faults[fault.Kind] == nil {
			r.Faults[fault.Kind] = &FaultFigures{}
		}
		figures := r.Faults[fault.Kind]
		if figures.Count++; fault.Shard >= 0 {
			figures.Outages = append(figures.Outages, outage(fault).Seconds())
			slices.Sort(figures.Outages)
		}
	}
	return r
}

func (r *Report) print(out io.Writer) {
	fmt.Fprintf(out, "seed %d: %d transactions, with %d acknowledged commits and %d reads\n", r.Seed, r.Transactions, r.Commits, r.Reads)
	for _, code := range slices.Sorted(maps.Keys(r.Endings)) {
		fmt.Fprintf(out, "  %d ended with %s\n", r.Endings[code], code)
	}
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	if len(r.Faults) > 0 {
		fmt.Fprint(w, "\nfault\tcount\tshard's median outage\tworst\n")
	}
	for _, kind := range slices.Sorted(maps.Keys(r.Faults)) {
		if f := r.Faults[kind]; len(f.Outages) > 0 {
			fmt.Fprintf(w, "%s\t%d\t%.2f s\t%.2f s\n", kind, f.Count, f.Outages[len(f.Outages)/2], f.Outages[len(f.Outages)-1])
		} else {
			fmt.Fprintf(w, "%s\t%d\t\t\n", kind, f.Count)
		}
	}
	fmt.Fprint(w, "\ncheck\texamined\tbroken\tpromise\n")
	for _, promise := range history.Promises {
		fmt.Fprintf(w, "%s\t%d\t%d\t%s\n", promise.Check, r.Examined[promise.Check], r.Broken[promise.Check], promise.Text)
	}
	_ = w.Flush()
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
		writeJSON(filepath.Join(dir, "faults.jsonl"), h.Faults...), writeJSON(filepath.Join(dir, "final.json"), h.Final))
}
