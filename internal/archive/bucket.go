package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	bucketScheme    = "s3://"
	defaultEndpoint = "https://s3.amazonaws.com"

	// requestTime bounds all but a listing and a base backup's transfer.
	requestTime = 2 * time.Minute
	// tries is low because archiving tries again by itself, and shows the error meanwhile.
	tries = 3
)

// completeURL checks a URL, and adds what the environment says of the store, so that it names one place in any process.
func completeURL(text string) (string, error) {
	location, err := url.Parse(text)
	if err != nil || location.User != nil || location.Fragment != "" {
		return "", errors.New("the form is s3://BUCKET/PATH?endpoint=URL&region=NAME, with the keys in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	if err := s3utils.CheckValidBucketName(location.Host); err != nil {
		return "", err
	}
	options, err := url.ParseQuery(location.RawQuery)
	if err != nil {
		return "", err
	}
	for name := range options {
		if name != "endpoint" && name != "region" {
			return "", fmt.Errorf("an archive's URL takes endpoint and region, and not %q", name)
		}
	}
	given := cmp.Or(options.Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), defaultEndpoint)
	endpoint, err := url.Parse(strings.TrimSuffix(given, "/"))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Host == "" || endpoint.String() != endpoint.Scheme+"://"+endpoint.Host {
		return "", fmt.Errorf("the endpoint must be like https://HOST:PORT, not %q", given)
	}
	query := "?endpoint=" + endpoint.String()
	if region := cmp.Or(options.Get("region"), os.Getenv("AWS_REGION")); region != "" {
		query += "&region=" + url.QueryEscape(region)
	}
	// MinIO stores a key without its leading slash, and lists nothing under one.
	root := location.Host + "/" + strings.Trim(location.EscapedPath(), "/")
	return bucketScheme + strings.TrimSuffix(root, "/") + query, nil
}

// bucket is the store of an archive in an S3-compatible service.
type bucket struct {
	name   string
	client func() (*minio.Client, error)
	// patience is nil unless its requests are to outlast an outage.
	patience *patience
}

// buckets has one for each Dir, which keeps its connections.
var buckets sync.Map

func openBucket(d Dir) *bucket {
	b := &bucket{}
	b.name, _, _ = strings.Cut(strings.TrimPrefix(d.path(), bucketScheme), "/")
	b.client = sync.OnceValues(func() (*minio.Client, error) { return connect(d) })
	known, _ := buckets.LoadOrStore(d, b)
	return known.(*bucket)
}

// connect takes keys from the environment, and looks for them nowhere else.
func connect(d Dir) (*minio.Client, error) {
	id, key := os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
	if id == "" || key == "" {
		return nil, errors.New("an archive in an object store needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment")
	}
	location, err := url.Parse(string(d))
	if err != nil {
		return nil, err
	}
	scheme, host, _ := strings.Cut(location.Query().Get("endpoint"), "://")
	transport, err := newTransport(scheme == "https", silenceLimit)
	if err != nil {
		return nil, err
	}
	return minio.New(host, &minio.Options{
		Transport:  transport,
		Creds:      credentials.NewStaticV4(id, key, os.Getenv("AWS_SESSION_TOKEN")),
		Secure:     scheme == "https",
		Region:     location.Query().Get("region"),
		MaxRetries: tries,
	})
}

// request is work on one key.
type request func(ctx context.Context, client *minio.Client, key string) error

func (b *bucket) do(verb, path string, work request) error {
	return b.doUntimed(verb, path, func(ctx context.Context, client *minio.Client, key string) error {
		ctx, cancel := context.WithTimeout(ctx, requestTime)
		defer cancel()
		return work(ctx, client, key)
	})
}

func (b *bucket) doUntimed(verb, path string, work request) error {
	client, err := b.client()
	if err != nil {
		return err
	}
	key, err := url.PathUnescape(strings.TrimPrefix(path, bucketScheme+b.name+"/"))
	if err == nil {
		err = b.patience.try(path, func(ctx context.Context) error { return work(ctx, client, key) })
	}
	if err == nil {
		return nil
	}
	switch minio.ToErrorResponse(err).Code {
	case minio.NoSuchKey:
		err = fs.ErrNotExist
	case minio.PreconditionFailed:
		err = fs.ErrExist
	default:
		if !isFinal(err) {
			err = outage{err}
		}
	}
	return &fs.PathError{Op: verb, Path: path, Err: err}
}

func (b *bucket) prepare(...string) error { return nil }

// create looks before and after it writes, since some stores refuse the condition, and others ignore it.
// There, two writers can both succeed if one's requests all fall between the other's first two.
func (b *bucket) create(path string, data []byte) error {
	exists := &fs.PathError{Op: "write", Path: path, Err: fs.ErrExist}
	if err := b.find(path); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or[error](err, exists)
	}
	var options minio.PutObjectOptions
	options.SetMatchETagExcept("*")
	err := b.put(path, data, options)
	if answer, _ := errors.AsType[minio.ErrorResponse](err); answer.StatusCode == http.StatusNotImplemented || answer.Code == minio.NotImplemented {
		err = b.replace(path, data)
	}
	if err != nil {
		return err
	}
	stored, err := b.read(path)
	if err == nil && !bytes.Equal(stored, data) {
		return exists
	}
	return err
}

func (b *bucket) replace(path string, data []byte) error {
	return b.put(path, data, minio.PutObjectOptions{})
}

func (b *bucket) put(path string, data []byte, options minio.PutObjectOptions) error {
	options.SendContentMd5 = true
	return b.do("write", path, func(ctx context.Context, client *minio.Client, key string) error {
		_, err := client.PutObject(ctx, b.name, key, bytes.NewReader(data), int64(len(data)), options)
		return err
	})
}

func (b *bucket) read(path string) (data []byte, err error) {
	err = b.do("read", path, func(ctx context.Context, client *minio.Client, key string) error {
		body, _, _, err := minio.Core{Client: client}.GetObject(ctx, b.name, key, minio.GetObjectOptions{})
		if err != nil {
			return err
		}
		defer body.Close()
		data, err = io.ReadAll(body)
		return err
	})
	return data, err
}

func (b *bucket) find(path string) error {
	return b.do("find", path, func(ctx context.Context, client *minio.Client, key string) error {
		_, err := client.StatObject(ctx, b.name, key, minio.StatObjectOptions{})
		return err
	})
}

func (b *bucket) remove(path string) error {
	parts, err := b.names(path)
	if err != nil {
		return err
	}
	if len(parts) == 0 {
		return b.removeObject(path)
	}
	for _, part := range parts {
		if err := b.removeObject(path + "/" + part); err != nil {
			return err
		}
	}
	return nil
}

func (b *bucket) removeObject(path string) error {
	return b.do("remove", path, func(ctx context.Context, client *minio.Client, key string) error {
		return client.RemoveObject(ctx, b.name, key, minio.RemoveObjectOptions{})
	})
}
