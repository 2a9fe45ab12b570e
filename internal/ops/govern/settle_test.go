package govern_test

import (
	"errors"
	"testing"

	"harbourline.example/calltree/internal/ops/govern"
	"harbourline.example/calltree/wire"
)

func TestASettlementMustAgreeWithWhatIsKnown(t *testing.T) {
	peers, bank, silence := []string{"bank", "fx"}, []string{"bank"}, []error{errors.New("fx is down")}
	voted := &wire.FateResponse{Voted: true}
	for name, c := range map[string]struct {
		found         govern.Findings
		commit, abort bool
	}{
		"nothing is known":             {govern.Findings{Here: voted}, false, true},
		"others are in doubt":          {govern.Findings{Here: voted, InDoubt: peers}, false, true},
		"another has applied it":       {govern.Findings{Here: voted, Committed: bank, Silence: silence}, true, false},
		"the root has committed":       {govern.Findings{Here: voted, RootCommitted: true}, true, false},
		"another has aborted it":       {govern.Findings{Here: voted, Aborted: bank, RootCommitted: true}, false, true},
		"another is silent":            {govern.Findings{Here: voted, Silence: silence}, false, false},
		"it never voted here":          {govern.Findings{Here: &wire.FateResponse{}, Committed: bank, Silence: silence}, false, true},
		"it is split already":          {govern.Findings{Here: voted, Committed: bank, Aborted: peers[1:]}, true, true},
		"another may have forgotten":   {govern.Findings{Here: voted, Unsure: bank}, false, false},
		"it is old, and has a receipt": {govern.Findings{Here: voted, Unsure: bank, RootCommitted: true}, true, false},
	} {
		if commit, abort := c.found.Check(true), c.found.Check(false); (commit == nil) != c.commit || (abort == nil) != c.abort {
			t.Errorf("%s: a commit gives %v, and an abort %v", name, commit, abort)
		}
	}
}
