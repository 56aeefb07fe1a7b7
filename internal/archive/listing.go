package archive

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"
)

// A visitor gets a directory's names in order. It returns the name after which to go on: its own, a later one, or stop.
// A shard's WAL may have millions, of which a bucket gives a thousand for each request.
type visitor func(name string) (after string)

const stop = "\xff"

// names lists a small directory in order.
func names(s store, dir string) (all []string, err error) {
	err = s.walk(dir, "", func(name string) string {
		all = append(all, name)
		return name
	})
	return all, err
}

func (d disk) names(dir string) ([]string, error)    { return names(d, dir) }
func (b *bucket) names(dir string) ([]string, error) { return names(b, dir) }

// page visits some names, and returns the one after which to go on.
func (visit visitor) page(names []string, after string) string {
	slices.Sort(names)
	for _, name := range names {
		if name > after {
			after = visit(name)
		}
	}
	return after
}

// walk has to read the whole directory, which has no order.
func (disk) walk(dir, after string, visit visitor) error {
	const atOnce = 4096
	file, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer file.Close()
	var later []string
	for {
		some, err := file.Readdirnames(atOnce)
		if errors.Is(err, io.EOF) {
			visit.page(later, after)
			return nil
		} else if err != nil {
			return err
		}
		later = append(later, slices.DeleteFunc(some, func(name string) bool { return name <= after })...)
	}
}

// walk has no limit as a whole. Each request fails after silenceLimit.
func (b *bucket) walk(dir, after string, visit visitor) error {
	return b.doUntimed("list", dir, func(_ context.Context, client *minio.Client, key string) error {
		prefix, start, token := key+"/", after, ""
		for {
			startKey := ""
			if start != "" {
				startKey = prefix + start
			}
			page, err := minio.Core{Client: client}.ListObjectsV2(b.name, prefix, startKey, token, "/", 0)
			if err != nil {
				return err
			}
			names := pageNames(page, prefix)
			after, token = visit.page(names, after), page.NextContinuationToken
			if !page.IsTruncated || after == stop {
				return nil
			}
			if skips := len(names) > 0 && after > max(start, names[len(names)-1]); skips {
				start, token = after, ""
			}
		}
	})
}

// pageNames gives a growing file, which is a folder here, as one name.
func pageNames(page minio.ListBucketV2Result, prefix string) (names []string) {
	for _, object := range page.Contents {
		names = append(names, strings.TrimPrefix(object.Key, prefix))
	}
	for _, folder := range page.CommonPrefixes {
		names = append(names, strings.TrimSuffix(strings.TrimPrefix(folder.Prefix, prefix), "/"))
	}
	return names
}
