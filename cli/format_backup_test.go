package cli_test

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAnOldLedgersSwitchIsNotApprovedBesideAnUnprovedBackup(t *testing.T) {
	t.Parallel()
	const approved = "Approvals"
	files := t.TempDir()
	backups, proposal := filepath.Join(files, "backups"), filepath.Join(files, "switch")
	_, dir := startDevnet(t, "--format", "5", "--scheme", "ed25519", "--backup", backups)
	u, approve := user{t, "--network " + dir}, "approve "+proposal+" --validator "+filepath.Join(dir, "validators", "east-v")
	bare := user{t, ""}
	u.run("propose format east --out %s", proposal)
	bare.await(approved, approve+"0").exits(0)

	u.run("devnet stop east 6")
	must(t, os.Rename(backups, backups+".away"))
	u.run("devnet recover east")
	bare.await("the backup of east-v6", approve+"1")
	bare.try("%s1", approve).exits(1).says("may have been put back", "--guess")
	bare.run("%s1 --guess", approve)

	must(t, os.Rename(backups+".away", backups))
	bare.await(approved, approve+"2").exits(0)
}
