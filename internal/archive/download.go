package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/minio/minio-go/v7"
)

// download reads an object. If a connection fails after it has brought some bytes, the next goes on from there.
type download struct {
	bucket *bucket
	path   string
	etag   string
	body   io.ReadCloser
	// began is the offset at which body did.
	began, offset int64
}

func (b *bucket) open(path string) (io.ReadCloser, error) {
	d := &download{bucket: b, path: path}
	if err := d.request(); err != nil {
		return nil, err
	}
	return d, nil
}

func (d *download) request() error {
	var options minio.GetObjectOptions
	if d.offset > 0 {
		if err := errors.Join(options.SetRange(d.offset, 0), options.SetMatchETag(d.etag)); err != nil {
			return err
		}
	}
	return d.bucket.doWithin(context.Background(), "read", d.path, func(ctx context.Context, client *minio.Client, key string) error {
		body, info, header, err := minio.Core{Client: client}.GetObject(ctx, d.bucket.name, key, options)
		if err != nil {
			return err
		}
		if d.offset > 0 && !strings.HasPrefix(header.Get("Content-Range"), fmt.Sprintf("bytes %d-", d.offset)) {
			return errors.Join(errors.New("the store sent another range"), body.Close())
		}
		d.body, d.etag = body, info.ETag
		return nil
	})
}

func (d *download) Read(p []byte) (int, error) {
	n, err := d.body.Read(p)
	d.offset += int64(n)
	if err == nil || errors.Is(err, io.EOF) || d.offset == d.began {
		return n, err
	}
	_ = d.body.Close()
	d.began = d.offset
	if again := d.request(); again != nil {
		return n, fmt.Errorf("%w, and on resuming: %w", err, again)
	}
	return n, nil
}

func (d *download) Close() error { return d.body.Close() }
