package storage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	// usualRegion is what servers without regions expect in a signature.
	usualRegion = "us-east-1"
	// requestTries is low, since callers try again by themselves, and should hear of trouble soon.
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
	secure := address.Scheme == "https"
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	transport.Proxy = onlyTo(address.Hostname())
	client, err := minio.New(address.Host, &minio.Options{
		Creds: keys, Secure: secure, Transport: transport, Region: region, BucketLookup: minio.BucketLookupPath,
		MaxRetries: requestTries,
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", location, err)
	}
	client.SetS3EnableDualstack(false)
	return &bucket{client, name, prefix}, nil
}

// onlyTo chooses no proxy, and refuses any other host. The library would exchange one of Amazon's for that of the region.
func onlyTo(host string) func(*http.Request) (*url.URL, error) {
	return func(request *http.Request) (direct *url.URL, err error) {
		if wanted := request.URL.Hostname(); wanted != host {
			err = fmt.Errorf("that region is served by %s, so give that in the place of %s", wanted, host)
		}
		return direct, err
	}
}

func readCredentials(file string) (*credentials.Credentials, error) {
	if file == "" {
		return nil, errors.New("none is given")
	}
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	words := strings.Fields(withoutByteOrderMark(text))
	if len(words) != 2 {
		return nil, fmt.Errorf("%s must hold two words, the access key and the secret key", file)
	}
	return credentials.NewStaticV4(words[0], words[1], ""), nil
}

func withoutByteOrderMark(text []byte) string { return strings.TrimPrefix(string(text), "\ufeff") }

func (b *bucket) put(ctx context.Context, name string, data []byte) error {
	_, err := b.client.PutObject(ctx, b.name, path.Join(b.prefix, name), bytes.NewReader(data), int64(len(data)),
		minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true})
	return err
}

func (b *bucket) get(ctx context.Context, name string) ([]byte, error) {
	body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, path.Join(b.prefix, name), minio.GetObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return nil, fs.ErrNotExist
	} else if err != nil {
		return nil, err
	}
	defer body.Close()
	return readObject(body)
}

func (b *bucket) list(ctx context.Context, dir string) (objects []Object, err error) {
	below := strings.TrimPrefix(path.Join(b.prefix, dir)+"/", "./")
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: below, Recursive: true}) {
		if object.Err != nil {
			return nil, object.Err
		}
		if !strings.HasSuffix(object.Key, "/") {
			objects = append(objects, Object{path.Join(dir, strings.TrimPrefix(object.Key, below)), object.Size})
		}
	}
	return objects, context.Cause(ctx) // A list that is cancelled ends with no error of its own.
}

func (b *bucket) remove(ctx context.Context, name string) error {
	return b.client.RemoveObject(ctx, b.name, path.Join(b.prefix, name), minio.RemoveObjectOptions{})
}
