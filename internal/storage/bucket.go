package storage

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
	"path"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	// usualRegion is what servers without regions expect in a signature.
	usualRegion = "us-east-1"
	// requestTries is low, since a request that fails is made again from the start (request.go).
	requestTries = 3
)

// bucket talks only to the server that it is given, with the keys that it is given. It takes no proxy or credentials from the
// environment, and follows no redirection.
type bucket struct {
	client       *minio.Client
	name, prefix string
}

func openBucket(location, credentialsFile string) (*bucket, error) {
	const example = "such as https://s3.example/bucket/prefix?region=eu-west-1"
	address, err := url.Parse(location)
	switch {
	case err != nil:
		return nil, fmt.Errorf("the storage's address is not one %s: %w", example, errors.Unwrap(err))
	case address.User != nil:
		return nil, errors.New("the storage's address is shown in messages, so put its keys in a file of credentials")
	}
	query := address.Query()
	region := cmp.Or(query.Get("region"), s3utils.GetRegionFromURL(*address), usualRegion)
	query.Del("region")
	name, prefix, _ := strings.Cut(strings.Trim(address.Path, "/"), "/")
	if address.Scheme != "https" && address.Scheme != "http" || len(query) > 0 || s3utils.CheckValidBucketName(name) != nil {
		return nil, fmt.Errorf("%s is not the address of a server and a bucket, %s", location, example)
	}
	keys, err := readCredentials(credentialsFile)
	if err != nil {
		return nil, fmt.Errorf("%s needs a file of credentials: %w", location, err)
	}
	transport, err := newTransport(address)
	if err != nil {
		return nil, err
	}
	client, err := minio.New(address.Host, &minio.Options{
		Creds: keys, Secure: address.Scheme == "https", Transport: transport, Region: region, BucketLookup: minio.BucketLookupPath,
		MaxRetries: requestTries,
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", location, err)
	}
	client.SetS3EnableDualstack(false)
	return &bucket{client, name, prefix}, nil
}

// put does not sign an empty body, which the library would then send in chunks, with no length.
func (b *bucket) put(ctx context.Context, name string, data []byte) error {
	_, err := b.client.PutObject(ctx, b.name, path.Join(b.prefix, name), bytes.NewReader(data), int64(len(data)),
		minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: len(data) == 0})
	return err
}

func (b *bucket) get(ctx context.Context, name string, most int64) ([]byte, error) {
	return b.getVersion(ctx, name, "", most)
}

func (b *bucket) getVersion(ctx context.Context, name, version string, most int64) ([]byte, error) {
	options := minio.GetObjectOptions{VersionID: version}
	body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, path.Join(b.prefix, name), options)
	if code := minio.ToErrorResponse(err).Code; code == minio.NoSuchKey || code == minio.NoSuchVersion {
		return nil, fs.ErrNotExist
	} else if err != nil {
		return nil, weigh(err)
	}
	defer body.Close()
	data, err := io.ReadAll(io.LimitReader(body, most))
	if err != nil {
		return data, passingError{err, true}
	}
	return data, nil
}

// weigh takes any failure for a passing one, unless the server has refused the request itself.
func weigh(err error) error {
	status := minio.ToErrorResponse(err).StatusCode
	if status >= http.StatusMultipleChoices && status < http.StatusInternalServerError &&
		status != http.StatusRequestTimeout && status != http.StatusTooManyRequests {
		return err
	}
	return passingError{err, status == http.StatusInternalServerError}
}

// below returns how the keys of a path's objects begin.
func (b *bucket) below(dir string) string {
	return strings.TrimPrefix(path.Join(b.prefix, dir)+"/", "./")
}

func (b *bucket) list(ctx context.Context, dir string, deep bool) (objects []Object, err error) {
	below := b.below(dir)
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: below, Recursive: deep}) {
		if object.Err != nil {
			return nil, weigh(object.Err)
		}
		if isFolder := strings.HasSuffix(object.Key, "/"); isFolder != deep && object.Key != below {
			objects = append(objects, Object{path.Join(dir, strings.TrimPrefix(object.Key, below)), object.Size})
		}
	}
	return objects, context.Cause(ctx) // A list that is cancelled ends with no error of its own.
}

func (b *bucket) identity(context.Context) (string, error) { return b.name, nil }

func (b *bucket) remove(ctx context.Context, name string) error {
	return b.client.RemoveObject(ctx, b.name, path.Join(b.prefix, name), minio.RemoveObjectOptions{})
}
