package storage_test

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harbourline.example/calltree/internal/storage"
)

const contents = "0123456789"

func serveStart(w http.ResponseWriter, bytes int) {
	w.Header().Set("ETag", `"1"`)
	w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
	w.Header().Set("Content-Length", fmt.Sprint(len(contents)))
	_, _ = io.WriteString(w, contents[:bytes])
	_ = http.NewResponseController(w).Flush()
}

// troubled returns a bucket with the objects a and b, and the file of its keys. A function may answer in the server's place.
func troubled(t *testing.T, answers func(http.ResponseWriter, *http.Request) bool) (s *storage.Storage, keys string) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch _, _ = io.Copy(io.Discard, r.Body); {
		case answers(w, r):
		case r.URL.Query().Has("list-type"):
			_, _ = io.WriteString(w, `<?xml version="1.0"?><ListBucketResult><Contents><Key>a</Key></Contents>`+
				`<Contents><Key>b</Key></Contents></ListBucketResult>`)
		default:
			serveStart(w, len(contents))
		}
	}))
	t.Cleanup(server.Close)
	keys = fileOf(t, "first secret")
	s = must(storage.Open(storage.Config{Location: server.URL + "/backups", CredentialsFile: keys}))
	s.Hurry(time.Minute)
	return s, keys
}

func wantOutage(t *testing.T, err error) {
	t.Helper()
	if !errors.Is(err, storage.ErrUnreachable) || errors.Is(err, storage.ErrDamaged) || errors.Is(err, fs.ErrNotExist) {
		t.Errorf("an outage gave %v", err)
	}
}

func TestADownloadThatBreaksOrStallsIsMadeAgain(t *testing.T) {
	t.Parallel()
	var requests atomic.Int32
	s, _ := troubled(t, func(w http.ResponseWriter, r *http.Request) bool {
		number := requests.Add(1)
		if number > 2 {
			return false
		}
		if serveStart(w, 5); number == 2 {
			<-r.Context().Done()
		}
		return true
	})
	s.Hurry(5 * time.Second)
	if read, err := s.Get(t.Context(), "a"); string(read) != contents {
		t.Errorf("it read %q: %v", read, err)
	}
}

func TestOnlyAnObjectThatAloneKeepsFailingIsDamaged(t *testing.T) {
	breaking := func(suffix string, at func() int) error {
		s, _ := troubled(t, func(w http.ResponseWriter, r *http.Request) bool {
			hit := strings.HasSuffix(r.URL.Path, suffix) && !r.URL.Query().Has("list-type")
			if hit {
				serveStart(w, at())
			}
			return hit
		})
		_, err := s.Get(t.Context(), "a")
		return err
	}
	err := breaking("/a", func() int { return 5 })
	if !errors.Is(err, storage.ErrDamaged) || errors.Is(err, storage.ErrUnreachable) {
		t.Errorf("a rotten object gave %v", err)
	}
	wantOutage(t, breaking("", func() int { return 5 }))
	var tries atomic.Int32
	wantOutage(t, breaking("/a", func() int { return int(tries.Add(1)) % 5 }))
}

func TestAWebPageIsNoAnswer(t *testing.T) {
	t.Parallel()
	for name, page := range map[string]struct {
		status int
		body   string
	}{"maintenance": {http.StatusOK, "<html><body>Back soon</body></html>"}, "no route": {http.StatusNotFound, "not found"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, _ := troubled(t, func(w http.ResponseWriter, _ *http.Request) bool {
				w.Header().Set("ETag", `"1"`)
				w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
				w.WriteHeader(page.status)
				_, _ = io.WriteString(w, page.body)
				return true
			})
			_, reading := s.Get(t.Context(), "a")
			_, listing := s.List(t.Context(), ".")
			for _, err := range []error{reading, listing, s.Put(t.Context(), "a", []byte("x")), s.Delete(t.Context(), "a")} {
				wantOutage(t, err)
			}
		})
	}
}

func TestNewCredentialsNeedNoRestart(t *testing.T) {
	var signed atomic.Value
	s, keys := troubled(t, func(_ http.ResponseWriter, r *http.Request) bool {
		signed.Store(r.Header.Get("Authorization"))
		return false
	})
	for _, text := range []string{"second secret", ""} {
		check(t, os.WriteFile(keys, []byte(text), 0o600))
		check(t, s.Put(t.Context(), "a", []byte("x")))
		if !strings.Contains(fmt.Sprint(signed.Load()), "Credential=second/") {
			t.Errorf("with %q in the file, it signed %v", text, signed.Load())
		}
	}
}

func TestAPastedKeyIsRead(t *testing.T) {
	secret, public, err := storage.NewKey()
	check(t, err)
	var ids []uint64
	for _, key := range []string{secret, public} {
		s, err := storage.Open(storage.Config{Location: "folder", KeyFile: fileOf(t, " \n\t"+strings.TrimSpace(key)+" \u00a0\n \n")})
		check(t, err)
		ids = append(ids, s.KeyID())
	}
	if ids[0] == 0 || ids[0] != ids[1] {
		t.Errorf("the halves of one key are %x", ids)
	}
}

func TestAListFollowsLinks(t *testing.T) {
	dir, far := t.TempDir(), filepath.Join(t.TempDir(), "far")
	s := must(storage.Open(storage.Config{Location: dir}))
	check(t, s.Put(t.Context(), "a/b/c/d", []byte("x")))
	check(t, errors.Join(os.Rename(dir+"/a/b", far), os.Symlink(far, dir+"/a/b")))
	if listed := fmt.Sprint(must(s.List(t.Context(), "a")), must(s.Folders(t.Context(), "a"))); listed != "[{a/b/c/d 1}] [{a/b 0}]" {
		t.Errorf("it lists %s", listed)
	}
	check(t, os.RemoveAll(far))
	for _, below := range []string{"a", "a/b/c"} {
		_, err := s.List(t.Context(), below)
		wantOutage(t, err)
	}
}
