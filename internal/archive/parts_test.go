package archive

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// slowObjects is one folder, whose writes can time out and still take effect later.
type slowObjects struct {
	stored, late map[string][]byte
	timesOut     bool
}

func (o *slowObjects) replace(name string, data []byte) error {
	if o.timesOut {
		o.late[path.Base(name)] = data
		return errors.New("timed out")
	}
	o.stored[path.Base(name)] = data
	return nil
}

func (o *slowObjects) read(name string) ([]byte, error) {
	if data, ok := o.stored[path.Base(name)]; ok {
		return data, nil
	}
	return nil, fs.ErrNotExist
}

func (o *slowObjects) names(string) ([]string, error) { return slices.Sorted(maps.Keys(o.stored)), nil }

func (o *slowObjects) removeObject(name string) error {
	delete(o.stored, path.Base(name))
	return nil
}

func TestLateWritesTakeNothingFromAGrowingFile(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		o := &slowObjects{stored: map[string][]byte{}, late: map[string][]byte{}}
		file := growingParts{objects: o, dir: "file"}
		var added []byte
		for i, size := range rapid.SliceOfN(rapid.IntRange(1, 2*partSize), 1, 12).Draw(t, "sizes") {
			data := bytes.Repeat([]byte{byte(i)}, size)
			o.timesOut = i > 0 && rapid.Bool().Draw(t, "times out")
			if file.add(data) == nil {
				added = append(added, data...)
			}
			if rapid.Bool().Draw(t, "late writes land") {
				maps.Copy(o.stored, o.late)
			}
			got, err := readParts(o, "file")
			if err != nil || !bytes.HasPrefix(got, added) || !o.timesOut && len(got) != len(added) {
				t.Fatalf("read %d bytes and %v, after adding %d", len(got), err, len(added))
			}
		}
	})
}

func TestOnlyWholeURLsNameABucket(t *testing.T) {
	t.Setenv("AWS_ENDPOINT_URL_S3", "http://127.0.0.1:9000/")
	t.Setenv("AWS_REGION", "")
	for text, want := range map[string]Dir{
		"s3://bucket":                              "s3://bucket?endpoint=http://127.0.0.1:9000",
		"s3://bucket/a b/?region=north":            "s3://bucket/a%20b?endpoint=http://127.0.0.1:9000&region=north",
		"s3://bucket/a?endpoint=https://localhost": "s3://bucket/a?endpoint=https://localhost",
		"s3://":                                "",
		"s3://id:key@bucket":                   "",
		"s3://bucket?secret=key":               "",
		"s3://bucket?endpoint=localhost":       "",
		"s3://bucket?endpoint=http://a/b":      "",
		"s3://bucket?endpoint=http://i:k@host": "",
	} {
		var got, again Dir
		if err := got.Set(text); got != want || (err != nil) != (want == "") {
			t.Errorf("%s gave %q and %v, want %q", text, got, err, want)
		}
		if err := again.Set(string(got)); again != got || err != nil {
			t.Errorf("%s became %q and %v", got, again, err)
		}
	}
}

// overtaken is a folder whose file grows after each listing, before anything can be read.
type overtaken struct {
	*slowObjects
	grow func()
}

func (o overtaken) names(dir string) ([]string, error) {
	defer o.grow()
	return o.slowObjects.names(dir)
}

func TestAFileIsReadThoughItGrowsAfterEachListing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		o := &slowObjects{stored: map[string][]byte{}}
		file := growingParts{objects: o, dir: "file"}
		var added []byte
		grow := func() {
			for _, size := range rapid.SliceOfN(rapid.IntRange(1, partSize/4), 1, partsAtOne).Draw(t, "sizes") {
				data := bytes.Repeat([]byte{byte(size)}, size)
				if err := file.add(data); err != nil {
					t.Fatal(err)
				}
				added = append(added, data...)
			}
		}
		grow()
		before := len(added)
		if got, err := readParts(overtaken{o, grow}, "file"); err != nil || len(got) < before || !bytes.HasPrefix(added, got) {
			t.Fatalf("read %d bytes and %v, after adding %d", len(got), err, before)
		}
	})
}
