package validator_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/watch"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/validator"
)

func TestAValidatorThatLacksAnAcceptedCutIsNoWitness(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	c.runOnce()
	absent, signers := c.seats[:3], c.seats[3:]
	asker := client.Signer{Name: absent[0].Name, Key: absent[0].Keys.Node}
	request := validator.Recovery{Cut: &validator.CutRequest{File: filepath.Join(t.TempDir(), "main.cut")}}
	c.wantFate(validator.Entering, request, signers...)
	var witness watch.Witness
	var refusal error
	answers := func() bool {
		witness, refusal = watch.Inspect(c.ctx, c.client, asker, "main")
		return refusal == nil
	}
	c.start(absent...)
	agree := func() bool { _, err := watch.Charter(c.ctx, c.client, asker, "main"); return err == nil }
	c.until("they are witnesses before the cut is accepted", func() bool { return answers() && agree() })

	file, err := cut.Read(request.Cut.File)
	c.must(err)
	c.must(c.client.Trust().Accept(file))
	c.until("they answer", func() bool { return answers() || strings.Contains(fmt.Sprint(refusal), "has not entered the cut") })
	if !errors.Is(refusal, client.ErrRefused) || agree() {
		t.Fatal("their state is taken for the ledger's:", refusal)
	}
	c.start(signers[0])
	if c.until("one that has the cut is a witness", answers); witness.Validator.Name != signers[0].Name {
		t.Error("the witness is", witness.Validator.Name)
	}
}
