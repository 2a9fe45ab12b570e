package shipment

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/minio/minio-go/v7"

	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/internal/storage/storagetest"
)

func (b *bench) wantExposure(when, warning string) {
	b.Helper()
	b.exposures = exposures{}
	if b.check(b.findExposureIfDue(b.Context())); b.Status().Exposure != warning {
		b.Fatalf("%s, it says %+v", when, b.exposed)
	}
}

func TestAShipperSaysThatItsBackupIsExposedUntilItHasReplacedAllOfIt(t *testing.T) {
	b := newLightBench(t)
	b.wantExposure("with no key", "")
	for _, onlyPublic := range []bool{true, true, false, false} {
		b.rekey(onlyPublic)
		b.restart()
		b.check(errors.Join(b.survey(t.Context()), b.shipTheRest(t.Context())))
		b.wantExposure("before its next checkpoint", reason.BackupExposed)
		b.settle()
		b.wantExposure("afterwards", "")
	}
}

func TestAnOldPublicKeyBelowTheNewOneIsRefusedAndFailsHealthMeanwhile(t *testing.T) {
	b := newLightBench(t)
	b.rekey(true)
	b.restart()
	b.settle()
	old := must(os.ReadFile(b.keyFile))
	b.rekey(true)
	present := must(os.ReadFile(b.keyFile))
	b.check(os.WriteFile(b.keyFile, slices.Concat(present, old), 0o600))
	_, err := storage.Open(storage.Config{Location: b.root, KeyFile: b.keyFile})
	if !strings.Contains(fmt.Sprint(err), "2 public keys") {
		t.Error("a validator that starts with both gets", err)
	}
	b.check(b.survey(t.Context()))
	b.wantExposure("with both in the file", reason.BackupKeyUnread)
	b.check(os.WriteFile(b.keyFile, present, 0o600))
	b.check(b.survey(t.Context()))
	b.settle()
	b.wantExposure("with the new one alone", "")
}

func TestARetiredKeyOpensNothingOfALeaver(t *testing.T) {
	b := newLightBench(t)
	leaver := filepath.Join(b.root, b.Shelf.Dir)
	b.takeOverAndRekey()
	b.wantExposure("with the old key below the new", reason.BackupExposed)
	b.keyFile = b.secretFile
	b.restart()
	b.settle()
	b.wantExposure("without the old key", reason.BackupExposed)
	b.check(os.RemoveAll(filepath.Join(leaver, labelDir)))
	b.keyFile = filepath.Join(filepath.Dir(b.secretFile), "key")
	b.restart()
	b.settle()
	b.wantExposure("if the leaver has no label", reason.BackupExposed)
	b.check(os.RemoveAll(leaver))
	b.settle()
	b.wantExposure("once the leaver's folder is deleted", "")
}

func TestAnotherValidatorMayHaveAKeyOfItsOwnOrNone(t *testing.T) {
	b := newLightBench(t)
	for _, name := range []string{"v1", "v2"} {
		b.Shelf.Dir, b.Shelf.NoteFile = path.Join(path.Dir(b.Shelf.Dir), name), filepath.Join(t.TempDir(), NoteName)
		for range 2 {
			b.rekey(false)
			b.restart()
			b.settle()
		}
		b.wantExposure("as "+name, "")
	}
}

func TestTheVersionsThatABucketKeepsAreReportedUntilTheyAreDeleted(t *testing.T) {
	t.Parallel()
	config := storagetest.Seaweed(t)
	server, ctx := must(url.Parse(config.Location)), t.Context()
	client, bucket := storagetest.Client(t, config), path.Base(server.Path)
	relay := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: server.Scheme, Host: server.Host})
	var refusal atomic.Int32
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if status := int(refusal.Load()); status != 0 && r.URL.Query().Has("versions") {
			w.WriteHeader(status)
			return
		}
		relay.ServeHTTP(w, r)
	}))
	defer front.Close()
	config.Location = front.URL + server.Path

	b := newBench(t)
	b.payloadBytes = 10
	b.check(client.EnableVersioning(ctx, bucket))
	run := func() {
		config.KeyFile = b.keyFile
		b.Shelf.Storage = must(storage.Open(config))
		b.Shipper = New(b.Config, Point{Height: b.saved})
		for range 2 {
			b.grow(1)
			b.ship()
		}
	}
	run()
	for _, earlier := range []string{"no key", "a public key"} {
		b.rekey(true)
		run()
		for status, warning := range map[int32]string{
			0: reason.BackupVersionsExposed, http.StatusForbidden: reason.BackupVersionsUnknown, http.StatusNotImplemented: "",
		} {
			refusal.Store(status)
			b.wantExposure("after "+earlier+" "+http.StatusText(int(status)), warning)
		}
		refusal.Store(0)
		for version := range client.ListObjectsIter(ctx, bucket, minio.ListObjectsOptions{WithVersions: true, Recursive: true}) {
			if b.check(version.Err); !version.IsLatest {
				b.check(client.RemoveObject(ctx, bucket, version.Key, minio.RemoveObjectOptions{VersionID: version.VersionID}))
			}
		}
		run()
		b.wantExposure("with only versions under the present key", "")
	}
}
