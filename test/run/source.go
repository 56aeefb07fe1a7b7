package main

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"strings"
)

// source is a package's test files, by their paths.
type source map[string]*ast.File

func readSource(dir string) (source, error) {
	paths, err := filepath.Glob(filepath.Join(dir, "*_test.go"))
	files := source{}
	for i := 0; i < len(paths) && err == nil; i++ {
		files[paths[i]], err = parser.ParseFile(token.NewFileSet(), paths[i], nil, parser.ParseComments|parser.SkipObjectResolution)
	}
	return files, err
}

// sharers returns the functions and variables that may use the cluster of testcluster.Main, or nil if there is none.
// It goes by names alone, and so errs towards too many.
func (s source) sharers() map[string]bool {
	var shared string
	mentionedBy := map[string][]string{}
	note := func(name string, declaration ast.Node) {
		for n := range ast.Preorder(declaration) {
			if id, ok := n.(*ast.Ident); ok {
				mentionedBy[id.Name] = append(mentionedBy[id.Name], name)
			} else if variable := passedToMain(n); variable != "" {
				shared = variable
			}
		}
	}
	for _, file := range s {
		for _, declaration := range file.Decls {
			switch d := declaration.(type) {
			case *ast.FuncDecl:
				note(d.Name.Name, d)
			case *ast.GenDecl:
				for _, spec := range d.Specs {
					if value, ok := spec.(*ast.ValueSpec); ok {
						for _, name := range value.Names {
							note(name.Name, value)
						}
					}
				}
			}
		}
	}
	if shared == "" {
		return nil
	}
	found := map[string]bool{}
	for next := []string{shared}; len(next) > 0; next = next[1:] {
		if !found[next[0]] {
			found[next[0]], next = true, append(next, mentionedBy[next[0]]...)
		}
	}
	if found["init"] { // which may have handed the use to any test
		return nil
	}
	return found
}

// passedToMain returns the variable in "testcluster.Main(m, &variable, ...)", and "" for anything else.
func passedToMain(n ast.Node) string {
	if call, ok := n.(*ast.CallExpr); ok && len(call.Args) > 1 && types.ExprString(call.Fun) == "testcluster.Main" {
		return strings.TrimPrefix(types.ExprString(call.Args[1]), "&")
	}
	return ""
}
