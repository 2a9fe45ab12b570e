package watch

import "harbourline.example/calltree/wire"

const noBackup = "no validator or observer ships a backup. If its machines are lost, so is the ledger, " +
	"and if they are put back, " +
	"it confirms calls until a client or another ledger shows that. Set `backup` in a validator.toml"

// addMissingBackup only warns, since such a ledger is healthy until then.
func (h *Health) addMissingBackup(reports []*wire.HealthResponse) {
	sayers := 0
	for _, report := range reports {
		if report.NoBackup {
			sayers++
		}
	}
	if sayers > h.Validators.Faulty() {
		h.Warnings = append(h.Warnings, noBackup)
	}
}
