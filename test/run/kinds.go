package main

import (
	"fmt"
	"go/ast"
	"strings"
)

// kind decides a test's tier, and whether it shares its processors.
type kind string

const (
	ordinary kind = ""
	// timed tests must meet a short deadline, or measure something.
	timed kind = "timed"
	// load keeps clients at work for a time or to a count, often while nodes fail, and then checks what they got.
	load kind = "load"
	// heavyLoad does so at a rate, or with a crowd, that one lane cannot carry.
	heavyLoad kind = "heavy-load"
	// planted tests build the code with a bug, to show that a check can fail.
	planted kind = "planted"
	// search is a long run over drawn or combined cases, or the same run on a further size of cluster or kind of index.
	search kind = "search"
	// oldRelease tests start from a release before the last.
	oldRelease kind = "old-release"
)

var kinds = map[kind]struct {
	deep bool
	// lanes is how many such a test has to itself.
	lanes int
}{
	ordinary:   {},
	timed:      {lanes: 1},
	load:       {deep: true, lanes: 1},
	heavyLoad:  {deep: true, lanes: 2},
	planted:    {deep: true},
	search:     {deep: true},
	oldRelease: {deep: true},
}

func (k kind) deep() bool { return kinds[k].deep }

// mark is a line "//test:KIND" above a test, or above a function that tests call.
// If it goes on to name subtests, it is about those, and the rest of the test is ordinary.
type mark struct {
	kind     kind
	subtests []string
}

const markPrefix = "//test:"

// part is a test without the subtests in skip, or one subtest as "Test/name".
type part struct {
	name string
	skip []string
	kind kind
}

func (m mark) divide(test string) []part {
	if len(m.subtests) == 0 {
		return []part{{name: test, kind: m.kind}}
	}
	parts := []part{{name: test}}
	for _, subtest := range m.subtests {
		parts[0].skip = append(parts[0].skip, test+"/"+subtest)
		parts = append(parts, part{name: test + "/" + subtest, kind: m.kind})
	}
	return parts
}

func readMarks(dir string) (map[string]mark, error) {
	files, err := readSource(dir)
	if err != nil {
		return nil, err
	}
	return files.marks()
}

// marks has an entry for each function.
func (s source) marks() (map[string]mark, error) {
	own := map[string]mark{}
	var functions []*ast.FuncDecl
	for path, file := range s {
		below := map[*ast.CommentGroup]string{}
		for _, declaration := range file.Decls {
			if f, ok := declaration.(*ast.FuncDecl); ok && f.Recv == nil {
				functions, below[f.Doc] = append(functions, f), f.Name.Name
			}
		}
		for _, group := range file.Comments {
			for _, comment := range group.List {
				text, isMark := strings.CutPrefix(comment.Text, markPrefix)
				if !isMark {
					continue
				}
				name, subtests, _ := strings.Cut(text, " ")
				if _, known := kinds[kind(name)]; !known || below[group] == "" || own[below[group]].kind != ordinary {
					return nil, fmt.Errorf("%s: %q must name a kind of test/run/kinds.go, and be the only mark above a function", path, comment.Text)
				}
				own[below[group]] = mark{kind(name), strings.Fields(subtests)}
			}
		}
	}
	marks := map[string]mark{}
	for _, f := range functions {
		marks[f.Name.Name] = markOf(f, own)
	}
	return marks, nil
}

// markOf returns a function's own mark, or else that of the first marked function that it calls.
func markOf(f *ast.FuncDecl, own map[string]mark) mark {
	m := own[f.Name.Name]
	ast.Inspect(f, func(n ast.Node) bool {
		if call, ok := n.(*ast.CallExpr); ok && m.kind == ordinary {
			if called, ok := call.Fun.(*ast.Ident); ok {
				m = own[called.Name]
			}
		}
		return m.kind == ordinary
	})
	return m
}
