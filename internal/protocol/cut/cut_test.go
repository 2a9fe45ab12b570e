package cut_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

var consortium = bytes.Repeat([]byte{7}, 32)

func draft(t *testing.T, old *certifytest.Committee) *cut.Draft {
	t.Helper()
	header, _ := proto.Marshal(&wire.Header{
		Version: limits.Version, Consortium: consortium, Ledger: "cash", Height: 10, Next: old.Rotate(0).Set, Cut: &wire.Cut{Number: 1},
	})
	file := &wire.Succession{Version: limits.Version, Handovers: []*wire.Certificate{{Header: header}}}
	d, err := cut.Open(certify.NewVerifier(), consortium, old.Set, file)
	if err != nil {
		t.Fatal(err)
	}
	return d
}

func TestACutTakesAMajorityInAnyOrderAndNoMore(t *testing.T) {
	for seats, majority := range map[int]int{4: 3, 7: 4, 10: 6} {
		old := certifytest.OfSize("cash", wire.Scheme_SCHEME_BLS, seats)
		d, path := draft(t, old), filepath.Join(t.TempDir(), "cash.cut")
		for n := range majority {
			if _, err := certify.FollowCuts(certify.NewVerifier(), consortium, old.Set, d.File.Handovers); err == nil {
				t.Errorf("%d of %d signatures were enough", n, seats)
			}
			key := old.Keys[seats-1-n].Node
			if err := errors.Join(d.Sign(key), d.Sign(key), cut.Write(path, d.File)); err != nil {
				t.Fatal(err)
			}
		}
		if err := d.Sign(old.Keys[0].Node); !errors.Is(err, cut.ErrEnough) {
			t.Errorf("one more signature got %v", err)
		}
		file, err := cut.Read(path)
		next, failure := certify.FollowCuts(certify.NewVerifier(), consortium, old.Set, file.GetHandovers())
		if errors.Join(err, failure) != nil || next.Epoch != 1 {
			t.Fatalf("got epoch %d, with %v and %v", next.Epoch, err, failure)
		}
		cut.Certificate(file).Signature[70] ^= 1
		_, err = cut.Open(certify.NewVerifier(), consortium, old.Set, file)
		if err == nil || !strings.Contains(err.Error(), "is false") {
			t.Errorf("a changed signature got %v", err)
		}
	}
}

func TestNoQuorumMakesACutAnOrdinaryHandover(t *testing.T) {
	old := certifytest.New("cash", wire.Scheme_SCHEME_ED25519)
	handovers := []*wire.Certificate{old.Certify(cut.Certificate(draft(t, old).File).Header)}
	if _, err := certify.Follow(certify.NewVerifier(), consortium, old.Set, handovers); !errors.As(err, new(*certify.CutError)) {
		t.Errorf("got %v", err)
	}
	if _, err := certify.FollowCuts(certify.NewVerifier(), consortium, old.Set, handovers); err == nil {
		t.Error("shares of a header passed for signatures of a cut")
	}
}

func TestAnotherFileIsNoCut(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	for _, text := range []string{"", "{}", `{"version": 2, "handovers": [{}]}`, "\x00\x01"} {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := cut.Read(path); !errors.Is(err, cut.ErrNotACut) {
			t.Errorf("%q got %v", text, err)
		}
	}
}

func TestSignersAreShownEveryChangeOfASeatAndKeepTheirBLSKeys(t *testing.T) {
	old := certifytest.New("cash", wire.Scheme_SCHEME_BLS)
	d := draft(t, old)
	d.Next.Validators[2].ApiAddress = "elsewhere.example:1"
	if shown := d.Describe(); !strings.Contains(shown, "elsewhere.example:1") || strings.Contains(shown, "Seat 3") {
		t.Errorf("the signers are shown:\n%s", shown)
	}
	d.Next.Validators[3].BlsKey = old.Set.Validators[0].BlsKey
	if err := d.Sign(old.Keys[1].Node); err == nil || len(d.Signed) > 0 {
		t.Errorf("a cut that replaces only a BLS key got %v", err)
	}
}
