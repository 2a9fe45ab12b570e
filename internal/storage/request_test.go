package storage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// slowLink takes some time for each 10 kB of an upload, and for each of the 450 pages of a list.
type slowLink time.Duration

func (l slowLink) RoundTrip(r *http.Request) (*http.Response, error) {
	for more := true; more; {
		select {
		case <-time.After(time.Duration(l)):
		case <-r.Context().Done():
			return nil, r.Context().Err()
		}
		if more = r.Body != nil; more {
			_, err := io.CopyN(io.Discard, r.Body, 10_000)
			more = err == nil
		}
	}
	token := r.URL.Query().Get("continuation-token") + "x"
	page := fmt.Sprintf("<ListBucketResult><IsTruncated>%v</IsTruncated><NextContinuationToken>%s</NextContinuationToken>"+
		"<Contents><Key>%[2]s</Key></Contents></ListBucketResult>", len(token) < 450, token)
	body := io.NopCloser(strings.NewReader(page))
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Etag": {"1"}}, Body: body}, nil
}

func (l slowLink) open(t *testing.T) *Storage {
	client, err := minio.New("127.0.0.1:1", &minio.Options{
		Creds: credentials.NewStaticV4("a", "b", ""), Transport: transport{l}, Region: usualRegion,
	})
	if err != nil {
		t.Fatal(err)
	}
	s := &Storage{config: Config{Location: "http://slow"}, place: &bucket{client: client, name: "backups"}, patience: usualPatience}
	s.key.Store(&key{})
	return s
}

func TestARequestLastsAsLongAsItMakesProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for link, want := range map[slowLink]error{slowLink(time.Second): nil, slowLink(time.Hour): errStalled} {
			s := link.open(t)
			_, listing := s.List(t.Context(), ".")
			if writing := s.Put(t.Context(), "a", make([]byte, 8<<20)); !errors.Is(writing, want) || !errors.Is(listing, want) {
				t.Errorf("with %v for each step, a write gave %v, and a list %v", time.Duration(link), writing, listing)
			}
		}
	})
}

// spoilt is a disk that fails to give the objects whose names begin with "rotten".
type spoilt struct{ place }

func (p spoilt) get(ctx context.Context, name string, most int64) ([]byte, error) {
	if strings.HasPrefix(name, "rotten") {
		return nil, passingError{io.ErrUnexpectedEOF, true}
	}
	return p.place.get(ctx, name, most)
}

func TestManyRottenObjectsAreFoundNearlyAsSoonAsOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Storage{place: spoilt{newFolder(t.TempDir())}, patience: usualPatience}
		s.key.Store(&key{})
		if err := s.Put(t.Context(), "sound", []byte("data")); err != nil {
			t.Fatal(err)
		}
		began := time.Now()
		for n := range 20 {
			if _, err := s.Get(t.Context(), fmt.Sprint("rotten", n)); !errors.Is(err, ErrDamaged) || time.Since(began) > time.Minute {
				t.Fatalf("after %v, object %d gave %v", time.Since(began), n, err)
			}
		}
	})
}

func TestAnObjectIsFoundRottenThoughItsLargestNeighboursAreToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Storage{place: spoilt{newFolder(t.TempDir())}, patience: usualPatience}
		s.key.Store(&key{})
		for n, name := range []string{"rotten0", "rotten1", "rotten2", "rotten3", "written since"} {
			if err := s.Put(t.Context(), name, make([]byte, 100-n)); err != nil {
				t.Fatal(err)
			}
		}
		if _, err := s.Get(t.Context(), "rotten0"); !errors.Is(err, ErrDamaged) {
			t.Error("it gave", err)
		}
	})
}
