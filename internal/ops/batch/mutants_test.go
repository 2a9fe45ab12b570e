package batch

import (
	"testing"

	"harbourline.example/calltree/internal/testing/long"
	"harbourline.example/calltree/internal/testing/overlay"
)

func TestTheSearchFindsEachRuleThatIsTakenOut(t *testing.T) {
	long.Test(t)
	if testing.Short() {
		t.Skip("each compiles the package again")
	}
	const away = "line.owner() != f.name.home()"
	const twice, unapplied = "a line is paid twice, ", "a line is not applied"
	for name, mutant := range map[string]struct{ file, text, wrong, want string }{
		"the name fixes no submitter": {"name.go", away, "line.Ledger() != f.name.Ledger", twice + "by two submitters"},
		"the name fixes no root":      {"name.go", away, "line.Signers[0] != f.name.Member", twice + "on two roots"},
		"the seal is not checked":     {"name.go", "f.name == want,", "true,", twice + "on two roots"},
		"a silent ledger is passed":   {"job.go", "j.unanswered != nil", "false", twice},
		"JSON Lines need no count":    {"figures.go", "stated.Rows != 0 && !f.isCSV", "!f.isCSV", unapplied},
		"a commit counts as applied":  {"tally.go", "kind == view.Committed && r.Unapplied != nil", "false", unapplied},
		"a made id hashes the flags":  {"made.go", "[]byte(line.Ledger())", "[]byte(line.Method)", twice + "under two ids"},
		"earlier ids are not sought":  {"marks.go", "; sent ||", "; false && sent ||", twice + "under two ids"},
		"no cut reopens a run":        {"marks.go", "; open ||", "; false && open ||", "cannot be finished"},
	} {
		t.Run(name, func(t *testing.T) {
			edit := overlay.Edit{File: mutant.file, Text: mutant.text, Wrong: mutant.wrong}
			overlay.Catch(t, edit, mutant.want, "-run", "PaidAtMostOnce", "-seeds", "5000")
		})
	}
}
