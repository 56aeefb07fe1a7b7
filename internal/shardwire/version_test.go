package shardwire

import (
	"flag"
	"fmt"
	"go/ast"
	"go/build"
	"go/parser"
	"go/token"
	"go/types"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/sluicedb/sluice/internal/link"
)

// releasedVersion is the link version of the latest release. Raise it with each release.
const releasedVersion = 8

var update = flag.Bool("update", false, "rewrite the samples of a link version that has not been released")

// Nodes with one link version trust each other's bytes, so a released version's layout must never change.
func TestLayoutIsThatOfTheLinkVersion(t *testing.T) {
	path, got := fmt.Sprintf("testdata/version-%d.txt", link.Version), layout(t)
	if *update {
		if link.Version <= releasedVersion {
			t.Fatalf("link version %d is released: raise link.Version first", link.Version)
		}
		if err := os.WriteFile(path, []byte(got), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	want, err := os.ReadFile(path)
	if err != nil {
		t.Fatalf("%v: run this test with -update", err)
	}
	if diff := cmp.Diff(string(want), got); diff != "" {
		t.Errorf("the layout differs from %s; if that is meant, run this test with -update:\n%.2000s", path, diff)
	}
}

func TestEveryDecoderHasSamples(t *testing.T) {
	scope := declarations(t)
	for _, name := range scope.Names() {
		declared, isType := scope.Lookup(name).(*types.TypeName)
		if !isType || types.NewMethodSet(types.NewPointer(declared.Type())).Lookup(nil, "Decode") == nil {
			continue
		}
		if !slices.ContainsFunc(messages, func(m any) bool { return reflect.TypeOf(m).Name() == name }) {
			t.Errorf("messages lacks %s", name)
		}
	}
}

// layout lists the bytes of every sample, the kinds, and the numbers of flags, failures and their like.
func layout(t *testing.T) string {
	var b strings.Builder
	for _, like := range messages {
		for _, m := range samples(like) {
			if m, ok := m.(link.Message); ok {
				fmt.Fprintf(&b, "%T, kind %d: %x\n", like, m.Kind(), encode(m))
				continue
			}
			fmt.Fprintf(&b, "%T: %s\n", like, encode(m))
		}
	}
	for _, m := range []link.Message{Rows("rows"), CopyData("data"), Cancel{}, Receipt{}, Rollback{}} {
		fmt.Fprintf(&b, "%T, kind %d: %q\n", m, m.Kind(), encode(m))
	}
	scope := declarations(t)
	for _, name := range scope.Names() {
		c, isConst := scope.Lookup(name).(*types.Const)
		if !isConst {
			continue
		}
		if named, ok := c.Type().(*types.Named); ok {
			fmt.Fprintf(&b, "%s %s = %s\n", named.Obj().Name(), name, c.Val())
		}
	}
	return b.String()
}

// declarations reads this package's source, since reflection lists neither types nor constants.
func declarations(t *testing.T) *types.Scope {
	source, err := build.ImportDir(".", 0)
	if err != nil {
		t.Fatal(err)
	}
	positions := token.NewFileSet()
	var files []*ast.File
	for _, name := range source.GoFiles {
		file, err := parser.ParseFile(positions, name, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		files = append(files, file)
	}
	// Imports are not loaded. That gives errors, but none in what is looked up here.
	config := types.Config{IgnoreFuncBodies: true, Error: func(error) {}}
	pkg, _ := config.Check(source.Name, positions, files, nil)
	return pkg.Scope()
}
