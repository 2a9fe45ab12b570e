package request_test

import (
	"bytes"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

func TestIDsThatBanksUseAreValidAndPathTricksAreNot(t *testing.T) {
	for id, want := range map[string]bool{
		"INV/2027/0001.1": true, "urn:pay:7+1": true, "PO#12(a),b": true, "-": true, strings.Repeat("a", 64): true,
		"": false, ".": false, "..": false, "../x": false, "a/../b": false, "/a": false, "a/": false, "a//b": false,
		"a b": false, "a\n": false, "é": false, `a\b`: false, "a%2f": false, strings.Repeat("a", 65): false,
	} {
		if request.ValidID(id) != want {
			t.Errorf("ValidID(%q) is %v", id, !want)
		}
	}
}

func TestOnlyAUUIDv7HasADate(t *testing.T) {
	for id, want := range map[string]int64{
		"017f22e2-79b0-7cc3-98c4-dc0c0c07398f": 0x017f22e279b0, "017F22E2-79B0-7CC3-98C4-DC0C0C07398F": 0x017f22e279b0,
		"017f22e2-79b0-4cc3-98c4-dc0c0c07398f": 0, "017f22e2-79b0-7cc3-18c4-dc0c0c07398f": 0,
		"017f22e279b07cc398c4dc0c0c07398f": 0, "017f22e2-79b0-7cc3-98c4-dc0c0c07398g": 0,
	} {
		if ms, dated := request.IDDate(id); ms != want || dated != (want != 0) {
			t.Errorf("IDDate(%q) is %d, %v", id, ms, dated)
		}
	}
}

func TestOnlyAWellFormedNonceIsCutOffACall(t *testing.T) {
	key, nonce := certifytest.Key("alice"), bytes.Repeat([]byte{7}, 16)
	call, _ := request.SignCall(&wire.Call{Id: "d"}, 1, key)
	query, _ := request.SignQuery(&wire.Query{Ledger: "cash"}, key)
	if got := request.WithoutNonce(request.WithNonce(call, nonce)); !bytes.Equal(got, call) {
		t.Errorf("got %x, want %x", got, call)
	}
	for _, whole := range [][]byte{
		call, request.WithNonce(query, nonce), request.WithNonce(call, nonce[1:]),
		request.WithNonce(request.WithNonce(call, nonce), nonce),
	} {
		if got := request.WithoutNonce(whole); !bytes.Equal(got, whole) {
			t.Errorf("%x was cut to %x", whole, got)
		}
	}
}
