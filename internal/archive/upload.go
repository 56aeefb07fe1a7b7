package archive

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"

	"github.com/minio/minio-go/v7"
)

// An upload's part is held in memory. Amazon and Google allow 10,000 of them, and 5 TiB in all.
const leastPart, largestPart, maxParts = 64 << 20, 512 << 20, 10_000

// uploadPart leaves room for twice the size, which is only an estimate.
func uploadPart(size int64) int64 { return min(max(2*size/maxParts, leastPart), largestPart) }

// upload writes an object in parts, each of which outlasts an outage if the bucket is patient.
// The library's own would begin again, and for Google's store it takes no input of unknown size with a checksum.
type upload struct {
	bucket *bucket
	path   string
	id     string
	parts  []minio.CompletePart
}

func (b *bucket) write(path string, size int64, fill func(io.Writer) error) error {
	if err := checkRoom(path, size, largestPart*maxParts); err != nil {
		return err
	}
	return b.writeParts(path, uploadPart(size), fill)
}

func (b *bucket) writeParts(path string, partSize int64, fill func(io.Writer) error) error {
	// A member that cannot reach the store at all has nothing to lose, and leaves the work to another.
	hasty, u := b.withPatience(nil), &upload{bucket: b, path: path}
	err := hasty.do("write", path, func(ctx context.Context, client *minio.Client, key string) (err error) {
		u.id, err = minio.Core{Client: client}.NewMultipartUpload(ctx, b.name, key, minio.PutObjectOptions{})
		return err
	})
	if err != nil {
		return err
	}
	if err = pipe(fill, func(content io.Reader) error { return u.send(content, make([]byte, partSize)) }); err == nil {
		err = u.complete()
	}
	if err != nil {
		_ = hasty.do("write", path, func(ctx context.Context, client *minio.Client, key string) error {
			return minio.Core{Client: client}.AbortMultipartUpload(ctx, b.name, key, u.id) // or else the bucket's own rule removes it
		})
	}
	return err
}

func (u *upload) send(content io.Reader, buffer []byte) error {
	for {
		n, err := io.ReadFull(content, buffer)
		switch {
		case errors.Is(err, io.EOF) && len(u.parts) > 0:
			return nil
		case err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF):
			return err
		case len(u.parts) == maxParts:
			return fmt.Errorf("%s has outgrown %d parts of %d MiB", u.path, maxParts, len(buffer)>>20)
		}
		if err := u.sendPart(buffer[:n]); err != nil {
			return err
		}
	}
}

func (u *upload) sendPart(data []byte) error {
	sum, number := md5.Sum(data), len(u.parts)+1
	options := minio.PutObjectPartOptions{Md5Base64: base64.StdEncoding.EncodeToString(sum[:])}
	return u.bucket.doUntimed("write", u.path, func(ctx context.Context, client *minio.Client, key string) error {
		part, err := minio.Core{Client: client}.PutObjectPart(ctx, u.bucket.name, key, u.id, number, bytes.NewReader(data), int64(len(data)), options)
		if err == nil {
			u.parts = append(u.parts, minio.CompletePart{PartNumber: number, ETag: part.ETag})
		}
		return err
	})
}

func (u *upload) complete() error {
	err := u.bucket.doUntimed("write", u.path, func(ctx context.Context, client *minio.Client, key string) error {
		_, err := minio.Core{Client: client}.CompleteMultipartUpload(ctx, u.bucket.name, key, u.id, u.parts, minio.PutObjectOptions{})
		return err
	})
	// The answer to an earlier try may have been lost. No other writer has this name.
	if answer, _ := errors.AsType[minio.ErrorResponse](err); answer.Code == minio.NoSuchUpload && u.bucket.find(u.path) == nil {
		return nil
	}
	return err
}
