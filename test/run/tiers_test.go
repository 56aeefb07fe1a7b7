package main

import (
	"go/parser"
	"go/token"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// It finds the tests by their files, so it also notices a package that the runner does not see.
func TestEveryTestIsInOneTier(t *testing.T) {
	t.Chdir("../..")
	programs, err := findPrograms(t.Context(), slices.Collect(maps.Keys(tiers)))
	if err != nil {
		t.Fatal(err)
	}
	type run struct{ dir, test, way string }
	runs := map[run]int{}
	for _, p := range programs {
		way := p.suite.name
		if p.suite.long {
			way = "unshortened"
		} else if p.suite.race && p.suite.short {
			way = "race"
		}
		for function, m := range p.marks {
			for _, part := range p.suite.parts(function, m) {
				runs[run{p.dir, part.name, way}]++
			}
		}
	}
	for _, dir := range testDirs(t) {
		marks, err := readMarks(dir)
		if err != nil {
			t.Fatal(err)
		}
		for function, m := range marks {
			for _, part := range m.divide(function) {
				if n := runs[run{dir, part.name, "unshortened"}]; n != 1 {
					t.Errorf("%s: %s runs %d times", dir, part.name, n)
				}
				if n := runs[run{dir, part.name, "race"}]; n != 1 && (!strings.HasPrefix(dir, "test/") && !strings.HasPrefix(dir, "examples/")) {
					t.Errorf("%s: %s runs %d times with the race detector", dir, part.name, n)
				}
			}
		}
	}
	for _, want := range []run{
		{"test/simulation", "TestPlantedBugsAreCaught", "race"},
		{"test/sql", "TestScripts", "race-cluster"},
		{"test/verify", "TestPromisesHoldWhileNodesFail", "postgres-15"},
		{"test/verify", "TestPromisesHoldWhileNodesFail", "postgres-16"},
		{"test/verify", "TestPromisesHoldWhileNodesFail", "postgres-17"},
		{"test/verify", "TestPromisesHoldWhileNodesFail", "postgres-18"},
	} {
		if runs[want] != 1 {
			t.Errorf("%v runs %d times", want, runs[want])
		}
	}
}

// testDirs leaves out the journal's experiments, and what is built or installed.
func testDirs(t *testing.T) (dirs []string) {
	err := filepath.WalkDir(".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && slices.Contains([]string{".git", "bin", "dist", "journal", "testdata"}, entry.Name()) && entry.IsDir() {
			return filepath.SkipDir
		}
		if strings.HasSuffix(path, "_test.go") && !slices.Contains(dirs, filepath.Dir(path)) {
			dirs = append(dirs, filepath.Dir(path))
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return dirs
}

func TestMarks(t *testing.T) {
	read := func(source string) (map[string]mark, error) {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, "a_test.go"), []byte("package a\n"+source), 0o644); err != nil {
			t.Fatal(err)
		}
		return readMarks(dir)
	}
	marks, err := read("//test:search a b\nfunc helper() {}\nfunc TestCaller() { helper() }\n//test:timed\nfunc TestOwn() { helper() }\nfunc TestOther() {}")
	if err != nil || marks["TestCaller"].kind != search || len(marks["TestCaller"].subtests) != 2 || marks["TestOwn"].kind != timed || marks["TestOther"].kind != ordinary {
		t.Errorf("%v, %v", marks, err)
	}
	for _, wrong := range []string{"//test:flaky\nfunc TestA() {}", "//test:load\n\nfunc TestA() {}", "//test:load\n//test:timed\nfunc TestA() {}"} {
		if _, err := read(wrong); err == nil {
			t.Errorf("accepted %q", wrong)
		}
	}
}

func TestWhichTestsUseTheSharedCluster(t *testing.T) {
	file, err := parser.ParseFile(token.NewFileSet(), "", `package a
		var shared *testcluster.Cluster
		var cases = []func(){func() { scene{}.heal() }}
		func TestMain(m *testing.M) { testcluster.Main(m, &shared, testcluster.Options{}) }
		func (scene) heal() { shared.Heal(nil) }
		func TestDirectly() { _ = shared.Dir }
		func TestThroughOthers() { cases[0]() }
		func TestOwn() { testcluster.Start(nil, testcluster.Options{}) }`, 0)
	if err != nil {
		t.Fatal(err)
	}
	p := &program{sharers: source{"": file}.sharers()}
	if p.sparesCluster("TestDirectly/a") || p.sparesCluster("TestThroughOthers") || !p.sparesCluster("TestOwn") {
		t.Error(p.sharers)
	}
}
