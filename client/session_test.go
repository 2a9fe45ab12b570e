package client_test

import (
	"errors"
	"io"
	"testing"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/client/internal/dial"
	"harbourline.example/calltree/wire"
)

func TestASessionThatIsHalfClosedStillAnswers(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.slowApply = true
	draft := must(client.Prepare(s.genesis.ID, pay("d", alice)))
	must(0, draft.Sign(alice))
	conn := dial.Validator(s.committee.Set.Validators[0])
	defer conn.Close()
	stream := conn.Session(patient(t))
	must(0, stream.Send(&wire.SubmitRequest{Items: []*wire.Item{{Signed: &wire.Item_Call{Call: must(draft.Marshal())}}}}))
	must(0, stream.CloseRequest())
	for proofs := 0; ; {
		update, err := stream.Receive()
		if err != nil {
			if !errors.Is(err, io.EOF) || proofs != 2 {
				t.Errorf("the session ended with %v after %d proofs, and owed an outcome and its application", err, proofs)
			}
			return
		}
		if proofs += len(update.Excerpts); proofs == 1 && len(update.Excerpts) == 1 {
			s.apply("alice", "d")
		}
	}
}
