package main

import (
	"context"
	"errors"
	"os/exec"
	"regexp"
	"slices"
	"strings"
)

// suite is a choice of tests, and the way to build and run them.
type suite struct {
	name     string
	packages []string
	// only and except, if set, choose among the packages' tests.
	only, except *regexp.Regexp
	buildFlags   []string
	// testFlags are for every package, and packageFlags for the one in that directory.
	testFlags    []string
	packageFlags map[string][]string
	env          []string
}

var errNoSuchSuite = errors.New("name suites among: standard, long, unit, smoke, race, race-cluster, postgres-15 to postgres-18, or a package such as ./test/sql")

var unitPackages = []string{"./cmd/...", "./internal/...", "./test/manual", "./test/simulation"}

func findSuite(ctx context.Context, name string) (*suite, error) {
	s := &suite{name: name, packages: []string{"./..."}}
	switch major, isVersion := strings.CutPrefix(name, "postgres-"); {
	case name == "standard":
	case name == "long": // the standard tests, and those that they leave out or shorten
		s.packageFlags = map[string][]string{
			"test/failover": {"-all"}, "test/cli": {"-long"}, "test/load": {"-long"}, "test/simulation": {"-long"}, "test/verify": {"-long"},
		}
		if exec.CommandContext(ctx, "scripts/can-mount").Run() == nil {
			s.packageFlags["test/failover"], s.packageFlags["test/meta"] = []string{"-all", "-mount"}, []string{"-mount"}
		}
	case name == "unit": // those that need no cluster
		s.packages, s.testFlags = unitPackages, []string{"-test.short"}
	case name == "smoke":
		s.packages = []string{"./test/audit", "./test/sql", "./test/verify"}
		s.only = regexp.MustCompile(`^Test(Scripts|PromisesHoldWhileNodesFail|EveryPlantedBugStillApplies|KnownIssues.*)$`)
	case name == "race-cluster": // the gateway's sessions and its executor, in nodes that are built to detect races too
		s.packages, s.buildFlags = []string{"./test/session", "./test/sql"}, []string{"-race"}
		// The detector multiplies a gateway's memory, and its time for each byte.
		s.except = regexp.MustCompile(`BoundsOnMemory|IdleSessionsAreSmall|WouldTakeGigabytes|ResultsOfEverySize`)
	case name == "race":
		s.packages, s.buildFlags, s.testFlags = unitPackages, []string{"-race"}, []string{"-test.short"}
	case strings.HasPrefix(name, "./"):
		s.packages = []string{name}
	case isVersion: // recovery, and a short "sluice verify"
		bin, err := output(exec.CommandContext(ctx, "scripts/get-postgres", major))
		if err != nil {
			return nil, err
		}
		s.packages, s.env = []string{"./internal/shard/postgres", "./test/verify"}, []string{"SLUICE_PG_BIN=" + bin}
		s.only = regexp.MustCompile(`Proof|PreparedTransactionSurvives|Truncated|Damage$|OneLostWrite|FlippedBitInALog|LossOfPowerOnAll|PromisesHoldWhileNodesFail`)
	default:
		return nil, errNoSuchSuite
	}
	return s, nil
}

func (s *suite) has(test string) bool {
	excepted := s.except != nil && s.except.MatchString(test)
	return !excepted && (s.only == nil || s.only.MatchString(test))
}

func (s *suite) flags(dir string) []string { return slices.Concat(s.testFlags, s.packageFlags[dir]) }

// late lists the tests that repeat runs of a fixed length until enough work is done. Among all the others, their runs get
// so little done that they start a cluster dozens of times. So they begin when no other batch is waiting.
var late = []string{"TestNoReadSeesPartOfATransfer"}

// divisible lists the long tests whose subtests do not depend on each other, and so may go into different batches.
var divisible = map[string][]string{
	"test/simulation": {"TestPlantedBugsAreCaught"},
	"test/sql":        {"TestScripts"},
	"test/verify":     {"TestEveryPlantedBugStillApplies"},
}
