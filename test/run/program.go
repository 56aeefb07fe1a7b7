package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/sluicedb/sluice/test/nodeprogram"
)

// program is the test binary of one package in one suite.
type program struct {
	suite *suite
	// dir is the package's directory, from the checkout's root.
	dir  string
	path string
	// servers says that its tests may start nodes or PostgreSQL. Other tests only compute.
	servers bool
	marks   map[string]mark
	// sharers has the tests that use the package's shared cluster, if it has one.
	sharers map[string]bool
	parts   []part
}

// findPrograms returns the packages in which the named tiers and suites have tests.
func findPrograms(ctx context.Context, names []string) (programs []*program, err error) {
	if len(names) == 0 {
		return nil, errNoSuchSuite
	}
	for _, name := range names {
		var found []*program
		if suites, isTier := tiers[name]; isTier {
			found, err = findPrograms(ctx, suites)
		} else {
			found, err = programsOf(ctx, name)
		}
		if err != nil {
			return nil, err
		}
		programs = append(programs, found...)
	}
	return programs, nil
}

var startsServers = regexp.MustCompile(`/test/(testcluster|plainpg|ports)\b`)

func programsOf(ctx context.Context, name string) (programs []*program, err error) {
	s, err := findSuite(name)
	if err != nil {
		return nil, err
	}
	const withTests = `{{if or .TestGoFiles .XTestGoFiles}}.{{slice .ImportPath (len .Module.Path)}} {{.TestImports}} {{.XTestImports}}{{end}}`
	listed, err := output(tool(ctx, "go", append([]string{"list", "-f", withTests}, s.packages...)...))
	if err != nil {
		return nil, err
	}
	for line := range strings.Lines(listed) {
		dir, imports, _ := strings.Cut(line, " ")
		p := &program{suite: s, dir: filepath.Clean(dir), servers: !s.short && startsServers.MatchString(imports)}
		files, err := readSource(p.dir)
		if err != nil {
			return nil, err
		}
		p.sharers = files.sharers()
		if p.marks, err = files.marks(); err != nil {
			return nil, err
		}
		if p.path, err = filepath.Abs(filepath.Join("bin", "suites", "race="+strconv.FormatBool(s.race), p.dir+".test")); err != nil {
			return nil, err
		}
		// A suite without a test in this package need not build it.
		for function, m := range p.marks {
			if len(s.parts(function, m)) > 0 {
				programs = append(programs, p)
				break
			}
		}
	}
	return programs, nil
}

// build compiles the programs and the nodes that they start, and lists their tests.
func build(ctx context.Context, programs []*program, chosen *regexp.Regexp) error {
	root, err := os.Getwd()
	if err != nil {
		return err
	}
	steps := map[any]func() error{}
	for _, p := range programs {
		steps[p.suite] = func() error {
			p.suite.env = append(p.suite.env, nodeprogram.BuiltIn+"="+root)
			return p.suite.prepare(ctx)
		}
		// Each compiler that ran beside this would compile the shared packages once more.
		steps[p.suite.race] = func() error {
			_, err := output(tool(ctx, "go", "build", p.raceFlag(), "./..."))
			return err
		}
	}
	if err := sideBySide(steps); err != nil {
		return err
	}
	clear(steps)
	for _, p := range programs {
		steps[p.path] = func() error {
			_, err := output(tool(ctx, "go", "test", "-c", "-vet=off", "-ldflags=-w", p.raceFlag(), "-o", p.path, "./"+p.dir))
			return err
		}
		for _, crashPoints := range []bool{false, true} {
			if nodes := (nodeprogram.Flavour{CrashPoints: crashPoints, Race: p.suite.race}); p.servers {
				steps[nodes] = func() error { return nodes.Build(root) }
			}
		}
	}
	if err := sideBySide(steps); err != nil {
		return err
	}
	clear(steps)
	for _, p := range programs {
		steps[p] = func() error { return p.list(ctx, chosen) }
	}
	return sideBySide(steps)
}

func sideBySide(steps map[any]func() error) error {
	var group errgroup.Group
	group.SetLimit(runtime.NumCPU())
	for _, step := range steps {
		group.Go(step)
	}
	return group.Wait()
}

func (p *program) raceFlag() string { return "-race=" + strconv.FormatBool(p.suite.race) }

func (p *program) list(ctx context.Context, chosen *regexp.Regexp) error {
	listed, err := output(p.command(ctx, "-test.list=."))
	for name := range strings.FieldsSeq(listed) {
		if !strings.HasPrefix(name, "Benchmark") && chosen.MatchString(name) {
			p.parts = append(p.parts, p.suite.parts(name, p.marks[name])...)
		}
	}
	return err
}

func (p *program) command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, p.path, append(args, p.suite.flags(p.dir)...)...)
	cmd.Dir, cmd.Env = p.dir, append(os.Environ(), p.suite.env...)
	return cmd
}

// id is that of a test's weight. The race suite is the short one's nearest measure.
func (p *program) id(test string) testID {
	if p.suite.race || p.suite.short {
		return testID{p.dir, "race", test}
	}
	return testID{p.dir, "plain", test}
}

// sparesCluster says that the package has a shared cluster, which this test does not use.
func (p *program) sparesCluster(name string) bool {
	test, _, _ := strings.Cut(name, "/")
	return p.sharers != nil && !p.sharers[test]
}

// weighedAs returns the test or subtest whose weight includes this one's.
func (p *program) weighedAs(name string) string {
	test, below, isSubtest := strings.Cut(name, "/")
	subtest, _, _ := strings.Cut(below, "/")
	if isSubtest && (slices.Contains(divisible[p.dir], test) || slices.Contains(p.marks[test].subtests, subtest)) {
		return test + "/" + subtest
	}
	return test
}

func (p *program) String() string { return p.dir + " (" + p.suite.name + ")" }

// tool is a command of the build. Go's tools are much quicker if they collect garbage less often.
func tool(ctx context.Context, name string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, name, args...)
	cmd.Env = append(os.Environ(), "GOGC=400")
	return cmd
}

// output runs a command that has to succeed.
func output(cmd *exec.Cmd) (string, error) {
	var complaints strings.Builder
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w\n%s%s", cmd, err, out, &complaints)
	}
	return strings.TrimSpace(string(out)), nil
}
