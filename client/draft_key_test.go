package client_test

import (
	"testing"

	"harbourline.example/calltree/client"
)

func TestACoSignersKeyReplacesItsEarlierSignature(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	draft := must(client.Prepare(s.genesis.ID, pay("deal", alice, bob)))
	if err := draft.Sign(client.Signer{Name: bob.Name, Key: member("retired").Key}); err != nil {
		t.Fatal(err)
	}
	if _, err := s.client().Do(patient(t), client.Call{Draft: draft, Signers: []client.Signer{alice, bob}}); err != nil {
		t.Error(err)
	}
}
