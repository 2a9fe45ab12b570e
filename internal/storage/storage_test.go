package storage_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/internal/storage/storagetest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func fileOf(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "file")
	check(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func keyFiles(t *testing.T) (secret, public string) {
	secret, public, err := storage.NewKey()
	check(t, err)
	return fileOf(t, "\ufeff# saved on Windows\r\n"+strings.ReplaceAll(secret, "\n", "\r\n")), fileOf(t, public)
}

func TestFolder(t *testing.T) { testObjects(t, storage.Config{Location: t.TempDir()}) }

func TestBucket(t *testing.T) {
	config := storagetest.Seaweed(t)
	testObjects(t, config)
	config.Location += "/some/prefix/?region=eu-west-1"
	testObjects(t, config)

	const severalPages = 1100
	s := must(storage.Open(config))
	var writes errgroup.Group
	writes.SetLimit(8)
	for n := range severalPages {
		writes.Go(func() error { return s.Put(t.Context(), fmt.Sprint("many/", n), []byte("x")) })
	}
	check(t, writes.Wait())
	if listed := must(s.List(t.Context(), "many")); len(listed) != severalPages {
		t.Errorf("%d objects are listed", len(listed))
	}

	config.CredentialsFile = fileOf(t, "tester wrong")
	err := must(storage.Open(config)).Put(t.Context(), "a", []byte("x"))
	if err == nil || !strings.Contains(err.Error(), "signature") {
		t.Errorf("a write with a wrong secret gave %v", err)
	}
}

func testObjects(t *testing.T, config storage.Config) {
	ctx, s := t.Context(), must(storage.Open(config))
	large := bytes.Repeat([]byte("0123456789"), 2<<20)
	for name, data := range map[string][]byte{"a/b/2": large, "a/b/1": []byte("old"), "a/c": []byte("c"), "ab/d": []byte("d")} {
		check(t, s.Put(ctx, name, data))
	}
	check(t, s.Put(ctx, "a/b/1", []byte("newer")))
	if !bytes.Equal(must(s.Get(ctx, "a/b/2")), large) || string(must(s.Get(ctx, "a/b/1"))) != "newer" {
		t.Error("an object has changed")
	}
	check(t, errors.Join(s.Delete(ctx, "a/c"), s.Delete(ctx, "a/c")))
	for dir, want := range map[string]string{
		"a": "[{a/b/1 5} {a/b/2 20971520}]", ".": "[{a/b/1 5} {a/b/2 20971520} {ab/d 1}]", "none": "[]",
	} {
		if listed := fmt.Sprint(must(s.List(ctx, dir))); listed != want {
			t.Errorf("%s lists %s", dir, listed)
		}
	}
	if _, err := s.Get(ctx, "a/c"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a deleted object gave %v", err)
	}
	if err := s.Put(ctx, "../outside", nil); !errors.Is(err, fs.ErrInvalid) {
		t.Errorf("a name outside the storage gave %v", err)
	}
}

func TestEncryption(t *testing.T) {
	ctx, dir := t.Context(), t.TempDir()
	secret, public := keyFiles(t)
	other, _ := keyFiles(t)
	with := func(key string) *storage.Storage {
		return must(storage.Open(storage.Config{Location: dir, KeyFile: key}))
	}
	for _, key := range []string{secret, public} {
		check(t, with(key).Put(ctx, "deal", []byte("ann pays bob")))
		if bytes.Contains(must(os.ReadFile(filepath.Join(dir, "deal"))), []byte("ann")) {
			t.Error("the object is stored in clear")
		}
		if read := must(with(secret).Get(ctx, "deal")); string(read) != "ann pays bob" {
			t.Errorf("it reads %q", read)
		}
	}
	for _, key := range []string{"", public, other} {
		if _, err := with(key).Get(ctx, "deal"); !errors.Is(err, storage.ErrKey) {
			t.Errorf("the key %q gave %v", key, err)
		}
	}
	check(t, os.Truncate(filepath.Join(dir, "deal"), must(os.Stat(filepath.Join(dir, "deal"))).Size()-1))
	if _, err := with(secret).Get(ctx, "deal"); err == nil || !strings.Contains(err.Error(), "cut short") {
		t.Errorf("an object that is cut short gave %v", err)
	}
}

func TestEitherHalfOfAKeyAndNothingElseOpensAnObjectForWriters(t *testing.T) {
	ctx, dir := t.Context(), t.TempDir()
	secret, public := keyFiles(t)
	otherSecret, otherPublic := keyFiles(t)
	for _, writer := range []string{secret, public} {
		check(t, must(storage.Open(storage.Config{Location: dir, KeyFile: writer})).PutForWriters(ctx, "tip", []byte("block 7")))
		for key, want := range map[string]error{
			secret: nil, public: nil, "": storage.ErrKey, otherSecret: storage.ErrKey, otherPublic: storage.ErrKey,
		} {
			read, err := must(storage.Open(storage.Config{Location: dir, KeyFile: key})).Get(ctx, "tip")
			if !errors.Is(err, want) || (err == nil) != (string(read) == "block 7") {
				t.Errorf("the key %q gave %q: %v", key, read, err)
			}
		}
	}
}

func TestAMissingFolderIsNotMade(t *testing.T) {
	s := must(storage.Open(storage.Config{Location: filepath.Join(t.TempDir(), "unmounted")}))
	_, reading := s.Get(t.Context(), "a")
	_, listing := s.List(t.Context(), "a")
	for _, err := range []error{s.Put(t.Context(), "a", nil), reading, listing} {
		if err == nil || errors.Is(err, fs.ErrNotExist) || !strings.Contains(err.Error(), "mount it") {
			t.Errorf("got %v", err)
		}
	}
}

func TestAFolderThatHangsIsGivenUp(t *testing.T) {
	dir := t.TempDir()
	check(t, syscall.Mkfifo(filepath.Join(dir, "stuck"), 0o600))
	ctx, cancel := context.WithCancel(t.Context())
	failed := make(chan error)
	go func() {
		_, err := must(storage.Open(storage.Config{Location: dir})).Get(ctx, "stuck")
		failed <- err
	}()
	silent := must(os.OpenFile(filepath.Join(dir, "stuck"), os.O_WRONLY, 0)) // This returns once the read has begun.
	defer silent.Close()
	cancel()
	if err := <-failed; !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func TestOnlyTheGivenServerAndKeysAreUsed(t *testing.T) {
	var strayed, asked atomic.Int32
	elsewhere := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { strayed.Add(1) }))
	defer elsewhere.Close()
	given := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.Header.Get("Authorization"), "Credential=given/") {
			asked.Add(1)
		}
		http.Redirect(w, r, elsewhere.URL, http.StatusTemporaryRedirect)
	}))
	defer given.Close()
	t.Setenv("AWS_ACCESS_KEY_ID", "ambient")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "ambient")
	t.Setenv("AWS_ENDPOINT_URL", elsewhere.URL)
	if _, err := storage.Open(storage.Config{Location: given.URL + "/backups"}); err == nil {
		t.Error("it opens without credentials")
	}
	s := must(storage.Open(storage.Config{Location: given.URL + "/backups", CredentialsFile: fileOf(t, "given\r\nsecret\r\n")}))
	if _, err := s.Get(t.Context(), "a"); err == nil || asked.Load() == 0 || strayed.Load() > 0 {
		t.Errorf("got %v, after %d requests to the server and %d elsewhere", err, asked.Load(), strayed.Load())
	}
}

func TestBadSettingsAreNamed(t *testing.T) {
	keys := fileOf(t, "a b")
	for config, want := range map[storage.Config]string{
		{}: "no folder",
		{Location: "s3://backups/cash", CredentialsFile: keys}:                     "such as https://",
		{Location: "http://127.0.0.1:1", CredentialsFile: keys}:                    "a bucket",
		{Location: "http://127.0.0.1:1/backups?regoin=x", CredentialsFile: keys}:   "region=",
		{Location: "http://me:hunter2@127.0.0.1:1/backups", CredentialsFile: keys}: "file of credentials",
		{Location: "http://127.0.0.1:1/backups", CredentialsFile: fileOf(t, "a")}:  "two words",
		{Location: "folder", KeyFile: fileOf(t, "hunter2")}:                        "no key of the age format",
	} {
		_, err := storage.Open(config)
		if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%v gave %v", config, err)
		}
	}
}
