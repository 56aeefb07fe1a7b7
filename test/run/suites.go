package main

import (
	"cmp"
	"context"
	"errors"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"

	"github.com/sluicedb/sluice/internal/shard/overreach"
)

// suite is a choice of tests, and the way to build and run them.
type suite struct {
	name     string
	packages []string
	// only and except, if set, choose among the packages' tests.
	only, except *regexp.Regexp
	// subtests adds some subtests of tests that are not chosen.
	subtests map[string][]string
	// depth chooses among them by their kinds.
	depth depth
	// race builds with the race detector, and short leaves out what needs a server.
	race, short bool
	// long gives the flags without which some tests are skipped or shortened.
	long bool
	// postgres is the major version to run on, if not the usual one.
	postgres string

	packageFlags map[string][]string
	env          []string
}

// depth says whether a suite has the tests of the deep kinds, the others, or both.
type depth int

const (
	anyDepth depth = iota
	notDeep
	onlyDeep
)

func (d depth) has(k kind) bool { return d == anyDepth || k.deep() == (d == onlyDeep) }

// tiers has the suites of the two runs of CI. Together they have every test.
var tiers = map[string][]string{
	"gate": {"full", "race", "postgres-18"},
	"deep": {"long", "race-long", "race-cluster", "postgres-15", "postgres-16", "postgres-17"},
}

var errNoSuchSuite = errors.New("name a tier (gate or deep), a package such as ./test/sql, or suites among: " +
	"standard, full, long, unit, smoke, race, race-long, race-cluster, postgres-15 to postgres-18")

var unitPackages = []string{"./cmd/...", "./internal/...", "./test/manual", "./test/simulation"}

func findSuite(name string) (*suite, error) {
	s := &suite{name: name, packages: []string{"./..."}}
	switch major, isVersion := strings.CutPrefix(name, "postgres-"); {
	case name == "standard":
		s.depth = notDeep
	case name == "full": // the standard tests, with nothing skipped or shortened
		s.depth, s.long = notDeep, true
	case name == "long": // all other tests, likewise
		s.depth, s.long = onlyDeep, true
	case name == "unit": // those that need no cluster
		s.packages, s.short, s.depth = unitPackages, true, notDeep
	case name == "smoke": // a few that do, and those that read the manual
		s.packages = []string{"./test/audit", "./test/sql", "./test/verify", "./test/bench", "./test/feed", "./test/movein", "./test/upgrade", "./test/manual/examples"}
		s.only = regexp.MustCompile(`^Test(Scripts|PromisesHoldWhileNodesFail|EveryPlantedBugStillApplies|KnownIssues.*|TheManual.*|SaleBehindHAProxy.*)$`)
	case name == "race-cluster": // the gateway's sessions and its executor, in nodes that are built to detect races too
		s.packages, s.race = []string{"./test/session", "./test/sql"}, true
		// The detector multiplies a gateway's memory, and its time for each byte.
		s.except = regexp.MustCompile(`BoundsOnMemory|IdleSessionsAreSmall|WouldTakeGigabytes|ResultsOfEverySize`)
	case name == "race":
		s.packages, s.race, s.short, s.depth = unitPackages, true, true, notDeep
	case name == "race-long":
		s.packages, s.race, s.short, s.depth = unitPackages, true, true, onlyDeep
	case strings.HasPrefix(name, "./"):
		s.packages = []string{name}
	case isVersion: // recovery, a short "sluice verify", and tests of what differs between versions
		s.packages, s.postgres = []string{"./internal/shard/postgres", "./test/verify", "./test/feed", "./test/sql"}, major
		s.subtests = map[string][]string{"TestScripts": {"returning_rows", "deferred_order"}}
		s.only = regexp.MustCompile(`Proof|PreparedTransactionSurvives|Truncated|Damage$|OneLostWrite|FlippedBitInALog|LossOfPowerOnAll|PromisesHoldWhileNodesFail|` +
			`DebeziumsStart|ShowTheFeedsSlots|StreamingConsumersAreListed|TruncateInCodeHasItsOwnOptions|CopyAndThePositionBeforeIt`)
	default:
		return nil, errNoSuchSuite
	}
	return s, nil
}

// prepare gets what the suite needs from the machine.
func (s *suite) prepare(ctx context.Context) error {
	if s.long {
		s.packageFlags = map[string][]string{
			"test/failover": {"-all"}, "test/cli": {"-long"}, "test/load": {"-long"}, "test/simulation": {"-long"}, "test/verify": {"-long"},
		}
		if exec.CommandContext(ctx, "scripts/can-mount").Run() == nil {
			s.packageFlags["test/failover"], s.packageFlags["test/meta"] = []string{"-all", "-mount"}, []string{"-mount"}
		}
	}
	if s.depth == onlyDeep { // those tests have yet to pass with the audit of claims
		s.env = append(s.env, overreach.Switch+"="+cmp.Or(os.Getenv(overreach.Switch), "off"))
	}
	if s.postgres == "" {
		return nil
	}
	bin, err := output(exec.CommandContext(ctx, "scripts/get-postgres", s.postgres))
	s.env = append(s.env, "SLUICE_PG_BIN="+bin)
	return err
}

// parts returns what the suite runs of a test.
func (s *suite) parts(test string, m mark) []part {
	if some := s.subtests[test]; some != nil {
		return mark{m.kind, some}.divide(test)[1:]
	}
	if s.except != nil && s.except.MatchString(test) || s.only != nil && !s.only.MatchString(test) {
		return nil
	}
	return slices.DeleteFunc(m.divide(test), func(p part) bool { return !s.depth.has(p.kind) })
}

func (s *suite) flags(dir string) []string {
	if s.short {
		return []string{"-test.short"}
	}
	return s.packageFlags[dir]
}

// divisible lists the long tests whose subtests do not depend on each other, and so may go into different batches.
var divisible = map[string][]string{
	"test/incremental": {"TestTenThousandDrawnDDLStatements"},
	"test/simulation":  {"TestPlantedBugsAreCaught", "TestBugsPlantedInAdditionsAreCaught"},
	"test/sql":         {"TestScripts"},
	"test/verify":      {"TestEveryPlantedBugStillApplies"},
}
