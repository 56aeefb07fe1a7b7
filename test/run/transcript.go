package main

import (
	"bufio"
	"io"
	"regexp"
	"strings"
	"time"
)

// transcript follows a test program's output as it comes, and charges time to the tests that are running.
type transcript struct {
	// verdicts has PASS, FAIL or SKIP for every test and subtest that has ended.
	verdicts map[string]string
	took     map[string]weight
	total    weight
	// output leaves out the lines that only tell of progress.
	output strings.Builder

	weighedAs func(name string) string
	running   map[string]bool
}

func newTranscript(weighedAs func(string) string) *transcript {
	return &transcript{verdicts: map[string]string{}, took: map[string]weight{}, weighedAs: weighedAs, running: map[string]bool{}}
}

// With -test.v=test2json these lines begin with ^V, and each result comes at once. A test's own output cannot pass for one.
var event = regexp.MustCompile(`\x16\s*(?:=== (RUN|CONT|PAUSE|NAME)|--- (PASS|FAIL|SKIP):) *(\S*).*\n`)

var withoutMarkers = strings.NewReplacer("\x16", "", "\x0f", "", "\x0e", "")

// read returns at the output's end. cpu says how many processor seconds the program has used so far.
func (t *transcript) read(from io.Reader, cpu func() float64) error {
	began, lines := time.Now(), bufio.NewReader(from)
	charge := func() { t.charge(weight{time.Since(began).Seconds(), max(cpu(), t.total.cpu)}) }
	defer charge()
	for {
		line, err := lines.ReadString('\n')
		if match := event.FindStringSubmatch(line); match != nil {
			word, name := match[1]+match[2], match[3]
			if word != "NAME" && name == t.weighedAs(name) {
				charge()
				if t.running[name] = true; word != "RUN" && word != "CONT" {
					delete(t.running, name)
				}
			}
			if match[2] != "" {
				t.verdicts[name] = word
			}
			if word != "FAIL" {
				line = strings.TrimSuffix(line, match[0])
			}
		}
		t.output.WriteString(withoutMarkers.Replace(line))
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// charge shares what was used since the last call among the running tests. A test gives way to its subtests.
func (t *transcript) charge(total weight) {
	payers := map[string]bool{}
	for name := range t.running {
		payers[name] = true
	}
	for name := range t.running {
		if parent, _, isSubtest := strings.Cut(name, "/"); isSubtest {
			delete(payers, parent)
		}
	}
	if len(payers) == 0 {
		payers[setup] = true
	}
	for name := range payers {
		n := float64(len(payers))
		t.took[name] = t.took[name].plus(weight{(total.seconds - t.total.seconds) / n, (total.cpu - t.total.cpu) / n})
	}
	t.total = total
}
