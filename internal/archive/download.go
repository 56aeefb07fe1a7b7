package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
)

var errOtherRange = errors.New("the store sent another range")

// download reads an object. If a connection fails after it has brought some bytes, the next goes on from there.
type download struct {
	bucket *bucket
	path   string
	etag   string
	body   io.ReadCloser
	// began is the offset at which body did.
	began, offset int64
	// moved is when the last connection that brought any bytes failed.
	moved time.Time
}

func (b *bucket) open(path string) (io.ReadCloser, error) {
	d := &download{bucket: b, path: path, moved: time.Now()}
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
	return d.bucket.doUntimed("read", d.path, func(ctx context.Context, client *minio.Client, key string) error {
		body, info, header, err := minio.Core{Client: client}.GetObject(ctx, d.bucket.name, key, options)
		if err != nil {
			return err
		}
		if d.offset > 0 && !strings.HasPrefix(header.Get("Content-Range"), fmt.Sprintf("bytes %d-", d.offset)) {
			return errors.Join(errOtherRange, body.Close())
		}
		d.body, d.etag = body, info.ETag
		return nil
	})
}

func (d *download) Read(p []byte) (int, error) {
	n, err := d.body.Read(p)
	d.offset += int64(n)
	switch {
	case err == nil || errors.Is(err, io.EOF):
		return n, err
	case d.offset > d.began:
		d.moved = time.Now()
	case !d.bucket.patience.waits(d.path, err, d.moved):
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
