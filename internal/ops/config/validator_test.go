package config

import (
	"path/filepath"
	"testing"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/validator/mark"
)

func TestANewFoldersMarkHoldsOnlyForTheKeysThatCameWithIt(t *testing.T) {
	v, dir := DefaultValidator(), t.TempDir()
	v.Name, v.Ledger = "inst01", "cash"
	public, err := v.Create(dir, Key{Signer: identity.GenerateKey()}, "127.0.0.1:1", "127.0.0.1:2")
	if err != nil {
		t.Fatal(err)
	}
	for blsKey, stale := range map[string]bool{string(public.BlsKey): false, "a sealed one": true} {
		owner := mark.Owner{Ledger: "cash", Key: public.NodeKey, Pair: mark.Pair(public.NodeKey, []byte(blsKey))}
		if m, err := mark.Read(filepath.Join(dir, v.MarkFile()), t.TempDir(), owner); err != nil || m.Stale() != stale {
			t.Errorf("it should be stale: %t, and the error is %v", stale, err)
		}
	}
}
