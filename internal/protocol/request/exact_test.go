package request_test

import (
	"bytes"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

func nested(number protowire.Number, inner ...[]byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), slices.Concat(inner...))
}

func encoded(message proto.Message) []byte { return must(proto.Marshal(message)) }

func TestNothingHidesInAValidator(t *testing.T) {
	validator := encoded(&wire.Validator{Name: "heir", ApiAddress: "heir:1"})
	proposal := encoded(&wire.Proposal{Version: 1, Consortium: consortium, Ledger: "cash"})
	header := encoded(&wire.Header{Version: 1, Consortium: consortium, Ledger: "cash"})
	for cause, hidden := range map[string][]byte{
		"":                                   nil,
		"Validator has a field 99":           nested(99, make([]byte, 1000)),
		"api_address has the wrong wire":     []byte("\x31\x07false:1"),
		"api_address is given twice":         nested(6, []byte("false:1")),
		"peer_address is padded":             []byte("\x2a\x81\x00x"),
		"Validator is padded":                []byte("\xaa\x00\x01x"),
		"Validator has a field 15 that this": {0x7b, 0x7c},
	} {
		_, inProposal := request.OpenProposal(consortium, slices.Concat(proposal, nested(5, nested(2, validator, hidden))))
		_, inHeader := certify.ParseHeader(consortium, "cash", slices.Concat(header, nested(9, nested(4, validator, hidden))))
		for _, err := range []error{inProposal, inHeader} {
			if cause != "" {
				wantCause(t, err, cause)
			} else if err != nil {
				t.Error(err)
			}
		}
	}
}

func TestNothingHidesInAnyBody(t *testing.T) {
	permit := &wire.Permit{Version: 1, Consortium: consortium}
	for _, body := range []request.Addressed{call(), query(), proposal(), permit} {
		wantCause(t, request.Open("body", consortium, append(encoded(body), 0x08, 1), body), "version is given twice")
		overflowing := slices.Concat([]byte("\x08\x81\x80\x80\x80\x10"), encoded(body)[2:])
		wantCause(t, request.Open("body", consortium, overflowing, body), "version is too large")
	}
	_, err := request.OpenCall(consortium, append(encoded(call()), 0x48, 2))
	wantCause(t, err, "dry_run is too large")
	_, err = request.OpenProposal(consortium, slices.Concat(encoded(proposal()), nested(10, []byte("title"))))
	wantCause(t, err, "expulsion is given twice")
}

func TestOtherEncodersMayReorderFieldsAndWriteZeros(t *testing.T) {
	versionLast := slices.Concat([]byte{0x48, 0, 0x40, 0}, encoded(call())[2:], []byte{0x08, 2})
	if got, err := request.OpenCall(consortium, versionLast); err != nil || !proto.Equal(got, call()) {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestAnEnvelopeHasOneEncoding(t *testing.T) {
	for _, raw := range [][]byte{
		must(request.SignCall(call(), 1, alice, bob)), must(request.SignQuery(query(), alice)),
		must(request.SignDecree(proposal(), alice)),
	} {
		_, _, size := protowire.ConsumeField(raw)
		body, signatures := raw[:size], raw[size:]
		for name, changed := range map[string][]byte{
			"padded":   slices.Concat(raw, nested(99, make([]byte, 1000))),
			"doubled":  slices.Concat(nested(1, []byte("decoy")), raw),
			"shuffled": slices.Concat(signatures, body),
		} {
			if len(claimsOf(raw)) == 0 || len(claimsOf(changed)) > 0 {
				t.Errorf("the %s envelope was read", name)
			}
		}
	}
	long := &wire.Signature{PublicKey: bytes.Repeat([]byte{1}, 1000), Signature: make([]byte, 64)}
	_, err := request.ParseQuery(consortium, encoded(&wire.SignedQuery{Query: encoded(query()), Signature: long}))
	wantCause(t, err, "malformed")
}

func BenchmarkParseCall(b *testing.B) {
	raw := must(request.SignCall(call(), 1, alice, bob))
	for b.Loop() {
		must(request.ParseCall(consortium, raw))
	}
}
