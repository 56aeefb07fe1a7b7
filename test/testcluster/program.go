package testcluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"

	"github.com/sluicedb/sluice/test/nodeprogram"
)

const givenProgram = "SLUICE_TEST_PROGRAM"

// Program returns the path of the sluice program, which it builds if need be.
//
// $SLUICE_TEST_PROGRAM names one that is built already, without crash points, so that a test binary needs no checkout.
func Program(crashPoints bool) (string, error) {
	if built := os.Getenv(givenProgram); built != "" && !crashPoints {
		return filepath.Abs(built)
	}
	return programs[crashPoints]()
}

var programs = map[bool]func() (string, error){
	false: sync.OnceValues(nodeprogram.Flavour{Race: detectsRaces()}.Find),
	true:  sync.OnceValues(nodeprogram.Flavour{Race: detectsRaces(), CrashPoints: true}.Find),
}

// detectsRaces says whether this test was built with -race. Its nodes then are too.
func detectsRaces() bool {
	info, _ := debug.ReadBuildInfo()
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

func (c *Cluster) raceLog() string { return filepath.Join(c.Dir, "race") }

// races returns what the nodes' race detectors have reported.
func (c *Cluster) races() error {
	logs, err := filepath.Glob(c.raceLog() + ".*")
	for _, log := range logs {
		report, unread := os.ReadFile(log)
		err = errors.Join(err, unread, fmt.Errorf("a node has a data race:\n%s", report))
	}
	return err
}
