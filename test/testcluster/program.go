package testcluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
)

// Program builds the sluice program into the checkout's bin/test directory and
// returns its path. Test processes take turns, so all but the first find it up to date.
//
// $SLUICE_TEST_PROGRAM names one that is built already, without crash points, so that a test binary needs no checkout.
func Program(crashPoints bool) (string, error) {
	if built := os.Getenv("SLUICE_TEST_PROGRAM"); built != "" && !crashPoints {
		return filepath.Abs(built)
	}
	return programs[crashPoints]()
}

// Even finding a program up to date takes a second.
var programs = map[bool]func() (string, error){
	false: sync.OnceValues(func() (string, error) { return build("") }),
	true:  sync.OnceValues(func() (string, error) { return build("crashpoints") }),
}

func build(tags string) (string, error) {
	goMod, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("find the checkout: %w", err)
	}
	root := filepath.Dir(strings.TrimSpace(string(goMod)))
	race := "-race=" + strconv.FormatBool(detectsRaces())
	dir := filepath.Join(root, "bin", "test", "sluice-"+tags+race)
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}
	program := filepath.Join(dir, "sluice")
	cmd := exec.Command("go", "build", "-buildvcs=false", "-ldflags=-w", race, "-tags", tags, "-o", program, "./cmd/sluice")
	cmd.Dir = root
	if output, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build sluice: %w\n%s", err, output)
	}
	return program, nil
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
