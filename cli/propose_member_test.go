package cli

import (
	"testing"

	"harbourline.example/calltree/wire"
)

func TestReplacingABarredKeyAdmitsItsOwnerOnlyWhereItWasBarred(t *testing.T) {
	eve := &wire.Member{Name: "eve", PublicKey: []byte("new")}
	cut, alsoCut, changed, removed := standingOf("cut"), standingOf("also-cut"), standingOf("changed"), standingOf("removed")
	cut.Cut = &wire.CutState{Barred: []*wire.BarredKey{{Member: "eve", Key: []byte("old")}}}
	alsoCut.Cut, changed.Members = cut.Cut, []*wire.Member{eve}
	cut.named = []standing{cut, alsoCut, changed, removed}
	removed.named = cut.named
	if cut.changesElsewhere(eve, false) {
		t.Error("eve stays barred")
	}
	if !removed.changesElsewhere(eve, false) {
		t.Error("eve is admitted where she had been removed")
	}
	if !cut.changesElsewhere(&wire.Member{Name: "eve", PublicKey: []byte("newer")}, false) {
		t.Error("a later change of key undoes what may have been a removal")
	}
}
