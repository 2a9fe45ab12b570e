package gateway

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"fmt"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"
)

func TestAKeyThatTheProviderHasWithdrawnStopsWorking(t *testing.T) {
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	mock := &oidctest.Server{
		PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: "k", Algorithm: oidc.ES256}},
		Algorithms: []string{oidc.ES256},
	}
	issuer := httptest.NewServer(mock)
	defer issuer.Close()
	mock.SetIssuer(issuer.URL)
	p, err := NewProvider(t.Context(), issuer.URL, "pay", nil)
	if err != nil {
		t.Fatal(err)
	}
	now := time.Now()
	claims := fmt.Sprintf(`{"iss":%q,"aud":"pay","exp":%d}`, issuer.URL, now.Add(time.Hour).Unix())
	token := oidctest.SignIDToken(key, "k", oidc.ES256, claims)
	if _, err := p.verifier(now).Verify(t.Context(), token); err != nil {
		t.Fatal(err)
	}
	mock.PublicKeys = nil
	if _, err := p.verifier(now.Add(keysKept+time.Second)).Verify(t.Context(), token); err == nil {
		t.Error("the key still works")
	}
}

func TestAProviderInTheClearIsNotAsked(t *testing.T) {
	mock := httptest.NewServer(&oidctest.Server{})
	defer mock.Close()
	_, err := NewProvider(t.Context(), strings.Replace(mock.URL, "127.0.0.1", "localhost", 1), "pay", nil)
	if err == nil || !strings.Contains(err.Error(), "must use https") {
		t.Errorf("got %v", err)
	}
}
