package watch

import (
	"testing"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/wire"
)

func TestOneShippersWordOfAnExposedBackupIsAProblem(t *testing.T) {
	for warning, problems := range map[string]int{
		reason.BackupExposed: 2, reason.BackupVersionsExposed: 2, "its backup is slow": 0,
	} {
		seat, said := &wire.Validator{Name: "v0"}, &wire.HealthResponse{Warnings: []string{warning}}
		h := Health{Validators: &wire.ValidatorSet{Validators: []*wire.Validator{seat, {}, {}, {}}}}
		h.addWarnings([]reply[*wire.HealthResponse]{{from: &client.Validator{Validator: seat}, value: said}})
		if h.judgeObserver(&wire.Validator{Name: "o"}, said); len(h.Problems) != problems {
			t.Errorf("with %q from a seat and an observer, the problems are %q", warning, h.Problems)
		}
	}
}
