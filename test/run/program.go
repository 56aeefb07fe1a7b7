package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"
)

// program is the test binary of one package in one suite.
type program struct {
	suite *suite
	// dir is the package's directory, from the checkout's root.
	dir   string
	path  string
	tests []string
}

// buildSuites compiles the packages of the named suites, and lists their tests.
func buildSuites(ctx context.Context, names []string) (programs []*program, err error) {
	if len(names) == 0 {
		return nil, errNoSuchSuite
	}
	for _, name := range names {
		s, err := findSuite(ctx, name)
		if err != nil {
			return nil, err
		}
		const withTests = `{{if or .TestGoFiles .XTestGoFiles}}.{{slice .ImportPath (len .Module.Path)}}{{end}}`
		dirs, err := output(exec.CommandContext(ctx, "go", append([]string{"list", "-f", withTests}, s.packages...)...))
		if err != nil {
			return nil, err
		}
		for dir := range strings.FieldsSeq(dirs) {
			programs = append(programs, &program{suite: s, dir: filepath.Clean(dir)})
		}
	}
	builders, ctx := errgroup.WithContext(ctx)
	builders.SetLimit(runtime.NumCPU())
	for _, p := range programs {
		builders.Go(func() error { return p.build(ctx) })
	}
	return programs, builders.Wait()
}

func (p *program) build(ctx context.Context) (err error) {
	if p.path, err = filepath.Abs(filepath.Join("bin", "suites", p.suite.name, p.dir+".test")); err != nil {
		return err
	}
	args := append([]string{"test", "-c", "-vet=off", "-ldflags=-w", "-o", p.path}, p.suite.buildFlags...)
	if _, err := output(exec.CommandContext(ctx, "go", append(args, "./"+p.dir)...)); err != nil {
		return err
	}
	listed, err := output(p.command(ctx, "-test.list=."))
	for name := range strings.FieldsSeq(listed) {
		if !strings.HasPrefix(name, "Benchmark") && p.suite.has(name) {
			p.tests = append(p.tests, name)
		}
	}
	return err
}

func (p *program) command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, p.path, append(args, p.suite.flags(p.dir)...)...)
	cmd.Dir, cmd.Env = p.dir, append(os.Environ(), p.suite.env...)
	return cmd
}

func (p *program) id(test string) testID { return testID{p.dir, test} }

func (p *program) String() string { return p.dir + " (" + p.suite.name + ")" }

// output runs a command that has to succeed.
func output(cmd *exec.Cmd) (string, error) {
	cmd.Stderr = os.Stderr
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w\n%s", cmd, err, out)
	}
	return strings.TrimSpace(string(out)), nil
}
