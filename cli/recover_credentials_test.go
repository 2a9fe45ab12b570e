package cli_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"harbourline.example/calltree/internal/protocol/genesis"
)

func TestRecoverUsesTheCredentialsThatItIsGiven(t *testing.T) {
	var signed atomic.Value
	bucket := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		signed.Store(r.Header.Get("Authorization"))
		w.WriteHeader(http.StatusForbidden)
	}))
	defer bucket.Close()
	c := found(t, genesis.DefaultEngine)
	settings := c.path("east0/validator.toml")
	write(t, settings, read(t, settings)+fmt.Sprintf("backup = '%s/backups'\nbackup_credentials = 'lost.keys'\n", bucket.URL))
	write(t, c.path("new.keys"), "second secret")
	c.try("recover %s --credentials %s", c.path("east0"), c.path("new.keys")).exits(1)
	if !strings.Contains(fmt.Sprint(signed.Load()), "Credential=second/") {
		t.Error("it has signed", signed.Load())
	}
}
