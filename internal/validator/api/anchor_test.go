package api_test

import (
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/validator/api"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/wire"
)

func TestAHeaderThatNoValidatorCouldAnchorIsTheAskersFault(t *testing.T) {
	_, b := newServer()
	b.view.Handovers = []*wire.Certificate{committee.Seal(consortium, &wire.Header{Height: 50, Next: committee.Rotate(0).Set})}
	n := &newcomer{backend: b, past: must(archive.Open(t.TempDir(), 99, 0))}
	defer n.past.Close()
	server := api.New(api.Config{Consortium: consortium, Ledger: "cash", Verifier: certify.NewVerifier(), Backend: n})
	for name, header := range map[string][]byte{
		"bytes that are no header":       {0xff},
		"a block after its epoch's last": must(proto.Marshal(&wire.Header{Ledger: "cash", Height: 51})),
	} {
		_, err := server.Anchor(t.Context(), connect.NewRequest(&wire.AnchorRequest{Header: header}))
		if connect.CodeOf(err) != connect.CodeInvalidArgument {
			t.Errorf("%s: %v", name, err)
		}
	}
}
