// Package nodeprogram builds the sluice program that tests run, in the checkout's bin/test directory.
package nodeprogram

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
)

// BuiltIn is the variable by which test/run names the checkout whose programs it has just built.
// Even finding a program up to date takes a second, and hundreds of test processes would take turns at it.
const BuiltIn = "SLUICE_TEST_BUILT_IN"

// Flavour is a way to build the program.
type Flavour struct{ CrashPoints, Race bool }

// Find returns the path of an up-to-date program.
func (f Flavour) Find() (string, error) {
	if root := os.Getenv(BuiltIn); root != "" {
		return f.path(root), nil
	}
	goMod, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("find the checkout: %w", err)
	}
	root := filepath.Dir(strings.TrimSpace(string(goMod)))
	return f.path(root), f.Build(root)
}

// Build brings the program of a checkout up to date. Processes take turns.
func (f Flavour) Build(root string) error {
	dir := filepath.Dir(f.path(root))
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return err
	}
	cmd := exec.Command("go", "build", "-buildvcs=false", "-ldflags=-w", f.raceFlag(), "-tags", f.tags(), "-o", f.path(root), "./cmd/sluice")
	cmd.Dir = root
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("build sluice: %w\n%s", err, output)
	}
	return nil
}

func (f Flavour) path(root string) string {
	return filepath.Join(root, "bin", "test", "sluice-"+f.tags()+f.raceFlag(), "sluice")
}

func (f Flavour) raceFlag() string { return "-race=" + strconv.FormatBool(f.Race) }

func (f Flavour) tags() string {
	if f.CrashPoints {
		return "crashpoints"
	}
	return ""
}
