// Package storagetest starts a real S3-compatible server for a test.
package storagetest

import (
	"context"
	"fmt"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/internal/testing/devnet/ports"
)

const (
	accessKey, secretKey = "tester", "not-a-secret"
	bucket               = "backups"
	startsWithin         = time.Minute
)

// Seaweed runs SeaweedFS on loopback until the test ends, and returns how to reach an empty bucket there. It skips the test if
// there is no weed on the PATH, unless CI is set.
func Seaweed(t testing.TB) storage.Config {
	t.Helper()
	weed, err := exec.LookPath("weed")
	if err != nil && os.Getenv("CI") == "" {
		t.Skip("SeaweedFS is not installed: ", err)
	}
	check(t, err)
	dir := t.TempDir()
	identities, keys := filepath.Join(dir, "identities.json"), filepath.Join(dir, "credentials")
	check(t, os.WriteFile(keys, []byte(accessKey+" "+secretKey+"\n"), 0o600))
	check(t, os.WriteFile(identities, fmt.Appendf(nil,
		`{"identities": [{"name": "tester", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin"]}]}`,
		accessKey, secretKey), 0o600))

	arguments := []string{
		"server", "-dir", dir, "-ip", "127.0.0.1", "-master.telemetry=false", "-master.volumeSizeLimitMB", "256", "-volume.max", "64",
		"-s3", "-s3.config", identities, "-s3.port.iceberg", "0",
		"-filer.localSocket", "filer", "-s3.localSocket", "s3", // A whole path may be too long for a socket.
	}
	var pool ports.Pool
	t.Cleanup(pool.Release)
	var address string
	for _, flag := range []string{
		"-master.port", "-master.port.grpc", "-volume.port", "-volume.port.grpc", "-filer.port", "-filer.port.grpc",
		"-s3.port.grpc", "-s3.port",
	} {
		address, err = pool.Take("127.0.0.1")
		check(t, err)
		_, port, _ := net.SplitHostPort(address)
		arguments = append(arguments, flag, port)
	}
	log, err := os.Create(filepath.Join(dir, "log"))
	check(t, err)
	defer log.Close()
	server := exec.CommandContext(t.Context(), weed, arguments...)
	server.Dir, server.Stdout, server.Stderr = dir, log, log
	check(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })

	config := storage.Config{Location: "http://" + address + "/" + bucket, CredentialsFile: keys}
	if err := awaitBucket(t.Context(), Client(t, config), config); err != nil {
		said, _ := os.ReadFile(log.Name())
		t.Fatalf("SeaweedFS has not started: %v\n%s", err, said)
	}
	return config
}

// Client returns one for the server that Seaweed has started, with which a test acts as its administrator.
func Client(t testing.TB, config storage.Config) *minio.Client {
	address, err := url.Parse(config.Location)
	check(t, err)
	client, err := minio.New(address.Host, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), MaxRetries: 1})
	check(t, err)
	return client
}

// awaitBucket makes the bucket, and waits until it takes a write.
func awaitBucket(ctx context.Context, client *minio.Client, config storage.Config) error {
	opened, err := storage.Open(config)
	if err != nil {
		return err
	}
	for until := time.Now().Add(startsWithin); time.Now().Before(until); time.Sleep(100 * time.Millisecond) {
		_ = client.MakeBucket(ctx, bucket, minio.MakeBucketOptions{}) // The write says whether it is there.
		err = opened.Put(ctx, "probe", make([]byte, 4<<10))
		if err == nil {
			return opened.Delete(ctx, "probe")
		}
	}
	return err
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
