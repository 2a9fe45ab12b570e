package request_test

import (
	"bytes"
	"slices"
	"testing"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// batched returns a call that its submitter has signed in a batch of some size, and the other party alone.
func batched(size int) *wire.SignedCall {
	body := encoded(call())
	agreed, digests := request.CallDigest(body), make([]identity.Digest, size)
	digests[0] = request.SignerDigest(agreed, 0, 1)
	signature, paths, err := identity.SignBatch(alice, digests)
	signatures := []*wire.Signature{must(signature, err), must(identity.Sign(bob, agreed))}
	return &wire.SignedCall{Call: body, Attempt: 1, Signatures: signatures, Paths: [][]byte{paths[0], nil}}
}

func TestACallFromABatchCannotBeChangedOrPadded(t *testing.T) {
	genuine := func(raw []byte) bool {
		parsed, err := request.ParseCall(consortium, raw)
		return err == nil && !slices.Contains(identity.Verify(parsed.Claims), false)
	}
	raw := encoded(batched(5))
	withNonce := request.WithNonce(raw, make([]byte, 16))
	if !genuine(raw) || !genuine(withNonce) || !bytes.Equal(request.WithoutNonce(withNonce), raw) {
		t.Error("the call is not taken as it was signed")
	}
	for name, change := range map[string]func(*wire.SignedCall){
		"another attempt":  func(c *wire.SignedCall) { c.Attempt++ },
		"no paths":         func(c *wire.SignedCall) { c.Paths = nil },
		"a path too few":   func(c *wire.SignedCall) { c.Paths = c.Paths[:1] },
		"a path too many":  func(c *wire.SignedCall) { c.Paths = append(c.Paths, nil) },
		"swapped paths":    func(c *wire.SignedCall) { slices.Reverse(c.Paths) },
		"a byte of filler": func(c *wire.SignedCall) { c.Paths[1] = []byte{0} },
		"a hash of filler": func(c *wire.SignedCall) { c.Paths[1] = make([]byte, 32) },
	} {
		signed := batched(5)
		if change(signed); genuine(encoded(signed)) {
			t.Errorf("it is taken with %s", name)
		}
	}
	_, err := request.ParseCall(consortium, encoded(batched(1)))
	wantCause(t, err, "must have no paths")
	long := batched(identity.BatchSize)
	long.Paths[0] = append(long.Paths[0], make([]byte, 32)...)
	_, err = request.ParseCall(consortium, encoded(long))
	wantCause(t, err, "no batch of up to 64")
}

func TestTextThatIsNotUTF8IsRefused(t *testing.T) {
	query := query()
	query.Keys = []string{"bank/x"}
	garbled := bytes.Replace(encoded(query), []byte("bank/x"), []byte("bank/\xff"), 1)
	wantCause(t, request.Open("query", consortium, garbled, query), "UTF-8")
}

func BenchmarkParseCallFromABatch(b *testing.B) {
	raw := encoded(batched(16))
	for b.Loop() {
		must(request.ParseCall(consortium, raw))
	}
}
