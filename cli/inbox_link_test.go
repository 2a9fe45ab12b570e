package cli_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/internal/protocol/genesis"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/wire"
)

// muteAddress stands for a validator behind a full link. It counts connections, and answers none.
func muteAddress(t *testing.T, opened *atomic.Int64) string {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			opened.Add(1)
			context.AfterFunc(t.Context(), func() { _ = conn.Close() })
		}
	}()
	return listener.Addr().String()
}

func TestAnInboxDoesNotSearchForLedgersThatHaveGoneWhileNoneAnswers(t *testing.T) {
	var opened atomic.Int64
	var ledgers []*wire.LedgerGenesis
	for _, name := range []string{"shop", "bank"} {
		set := certifytest.New(name, wire.Scheme_SCHEME_ED25519).Set
		for _, validator := range set.Validators {
			validator.ApiAddress, validator.PeerAddress = muteAddress(t, &opened), validator.Name+".invalid:1"
		}
		ledgers = append(ledgers, &wire.LedgerGenesis{Validators: set, Engine: "simplex"})
	}
	dir := t.TempDir()
	user{t, ""}.run("member init bob %s", dir)
	bob := &wire.Member{Name: "bob", PublicKey: certifytest.Key("bob").Public().(ed25519.PublicKey)}
	file, err := genesis.Assemble("test", []*wire.Member{bob}, ledgers)
	if err := errors.Join(err, os.WriteFile(filepath.Join(dir, "genesis.pb"), file.Bytes, 0o600)); err != nil {
		t.Fatal(err)
	}
	user{t, "-n " + dir}.try("inbox --as bob --timeout 3s").says("at shop", "at bank")
	if n := int(opened.Load()); n > len(ledgers)*seven.Seats {
		t.Errorf("it piled up %d connections", n)
	}
}
