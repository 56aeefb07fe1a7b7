// Package examples_test runs the manual's SQL examples. docs/contributing.md says how to write them.
package examples_test

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/sluicedb/sluice/test/testcluster"
)

const sampleTables = "examples/tickets.sql"

var (
	// A block of SQL, with any note that another test runs it, and any block of its output.
	example    = regexp.MustCompile("(?s)(<!-- test/\\w+ runs this -->\n)?```sql\n(.*?)```\n(?:\n```text\n(.*?)```\n)?")
	promised   = regexp.MustCompile(`-- ERROR (\w{5})`)
	reported   = regexp.MustCompile(`(?m)^psql:.*?:(\d+): (?:ERROR|FATAL|error): +(\w*)`)
	otherLines = regexp.MustCompile(`(?m)^\.\.\.$`)
)

// script is a page's examples for psql. Each line keeps its number, so that psql's errors point into the page.
type script struct {
	text    string
	errors  map[int]string // the SQLSTATE that a line must fail with
	outputs []string       // what each block must print
}

const nextBlock = "-- next block --"

func readScript(page string) script {
	s := script{errors: map[int]string{}}
	for _, at := range example.FindAllStringSubmatchIndex(page, -1) {
		if at[2] >= 0 {
			continue
		}
		fence := strings.Count(page[:at[0]], "\n")
		s.text += strings.Repeat("\n", fence-strings.Count(s.text, "\n")) + `\echo ` + nextBlock + "\n" + page[at[4]:at[5]]
		s.outputs = append(s.outputs, page[max(at[6], 0):max(at[7], 0)])
	}
	for i, line := range strings.Split(s.text, "\n") {
		if code := promised.FindStringSubmatch(line); code != nil {
			s.errors[i+1] = code[1]
		}
	}
	return s
}

// run returns how the script's outcome differs from what its page says.
func (s script) run(t *testing.T, dsn string) (faults []string) {
	var printed, complaints strings.Builder
	psql := exec.CommandContext(t.Context(), "psql", "-XqAt", "-v", "VERBOSITY=verbose", "-f", "-", dsn)
	psql.Dir, psql.Stdin, psql.Stdout, psql.Stderr = t.TempDir(), strings.NewReader(s.text), &printed, &complaints
	if err := psql.Run(); err != nil {
		t.Fatalf("%v\n%s", err, &complaints)
	}
	failed := map[int]string{}
	for _, match := range reported.FindAllStringSubmatch(complaints.String(), -1) {
		line, err := strconv.Atoi(match[1])
		testcluster.Check(t, err)
		failed[line] = match[2]
	}
	if !maps.Equal(failed, s.errors) {
		faults = append(faults, fmt.Sprintf("the errors by line are %v, want %v\n%s", failed, s.errors, &complaints))
	}
	blocks := strings.Split(printed.String(), nextBlock)[1:]
	for i, want := range s.outputs {
		if i >= len(blocks) || !shows(blocks[i], want) {
			faults = append(faults, fmt.Sprintf("block %d does not print\n%s\nThe page prints\n%s", i+1, want, &printed))
		}
	}
	return faults
}

// shows reports whether the output has the wanted lines in order. A line of three dots stands for any others.
func shows(output, want string) bool {
	for _, lines := range otherLines.Split(want, -1) {
		var found bool
		if _, output, found = strings.Cut(output, strings.TrimSpace(lines)); !found {
			return false
		}
	}
	return true
}

func TestTheManualsExamplesRun(t *testing.T) {
	// The shards' numbers in the examples are those of a cluster of "sluice up".
	dsn := testcluster.Start(t, testcluster.Options{Shards: 4, Gateways: 1}).DSNs()[0]
	t.Chdir("../../..")
	read := func(name string) string {
		text, err := os.ReadFile(name)
		testcluster.Check(t, err)
		return string(text)
	}
	pages, err := filepath.Glob("docs/*.md")
	testcluster.Check(t, err)
	blocks := 0
	for _, name := range append(pages, "README.md") {
		page := read(name)
		examples := readScript(page)
		if len(examples.outputs) == 0 {
			continue
		}
		blocks += len(examples.outputs)
		t.Run(filepath.Base(name), func(t *testing.T) {
			testcluster.Dial(t, dsn).Run("DROP SCHEMA public CASCADE; CREATE SCHEMA public")
			if strings.Contains(page, "(../"+sampleTables+")") {
				for _, fault := range (script{text: read(sampleTables)}).run(t, dsn) {
					t.Fatalf("%s: %s", sampleTables, fault)
				}
			}
			for _, fault := range examples.run(t, dsn) {
				t.Errorf("%s: %s", name, fault)
			}
		})
	}
	if blocks == 0 {
		t.Error("no example was found")
	}
}

func TestWrongExamplesAreNoticed(t *testing.T) {
	dsn := testcluster.Start(t, testcluster.Options{Shards: 1, Gateways: 1}).DSNs()[0]
	for block, faults := range map[string]int{
		"SELECT 1 + 1;\nSELECT 3;\n```\n\n```text\n2\n...\n3": 0,
		"SELECT 1 + 1;\nSELECT 3;\n```\n\n```text\n3\n...\n2": 1,
		"SELECT 1 / 0;  -- ERROR 22012":                       0,
		"SELECT 1 / 0;  -- ERROR 23505":                       1,
		"SELECT 1 / 1;  -- ERROR 22012":                       1,
		"SELECT 1 / 0;":                                       1,
		`\copy nothing FROM 'nowhere'`:                        1,
	} {
		if got := readScript("# A page\n\n```sql\n"+block+"\n```\n").run(t, dsn); len(got) != faults {
			t.Errorf("%s\nhas the faults %q, want %d", block, got, faults)
		}
	}
}
