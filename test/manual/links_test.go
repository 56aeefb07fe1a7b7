// Package manual_test checks the pages that scripts/dist packs.
package manual_test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	packedList = regexp.MustCompile(`(?m)^manual="(.*)"$`)
	code       = regexp.MustCompile("(?s)```.*?```|`[^`\n]*`")
	link       = regexp.MustCompile(`\]\(([^):]+)\)`)
	heading    = regexp.MustCompile(`(?m)^#+ (.*)$`)
	notInName  = regexp.MustCompile(`[^\pL\pN _-]`)
)

func TestLinksLeadToWhatIsPacked(t *testing.T) {
	root := os.DirFS("../..")
	read := func(name string) string {
		text, err := fs.ReadFile(root, name)
		if err != nil {
			t.Fatal(err)
		}
		return string(text)
	}
	packed := strings.Fields(packedList.FindStringSubmatch(read("scripts/dist"))[1])
	check := func(page, target string) {
		file, anchor, _ := strings.Cut(target, "#")
		if file == "" {
			file = path.Base(page)
		}
		file = path.Join(path.Dir(page), file)
		top, _, _ := strings.Cut(file, "/")
		if _, err := fs.Stat(root, file); err != nil {
			t.Errorf("%s links to %s, which does not exist", page, target)
		} else if !slices.Contains(packed, top) && !strings.HasPrefix(page, "journal/") {
			t.Errorf("%s links to %s, which is not packed", page, target)
		} else if anchor != "" && !slices.Contains(anchors(read(file)), anchor) {
			t.Errorf("%s links to %s, which has no such heading", page, target)
		}
	}
	links := 0
	for _, top := range append(packed, "journal") { // which is not packed, but links to the manual
		err := fs.WalkDir(root, top, func(page string, _ fs.DirEntry, err error) error {
			if err == nil && path.Ext(page) == ".md" {
				for _, match := range link.FindAllStringSubmatch(code.ReplaceAllString(read(page), ""), -1) {
					check(page, match[1])
					links++
				}
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	if links == 0 {
		t.Error("no link was found")
	}
}

func anchors(page string) (names []string) {
	for _, match := range heading.FindAllStringSubmatch(page, -1) {
		names = append(names, strings.ReplaceAll(notInName.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return names
}
