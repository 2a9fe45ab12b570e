package cli_test

import (
	"path/filepath"
	"testing"

	"harbourline.example/calltree/internal/protocol/genesis"
)

func TestTheApprovalOfAValidatorThatWasRotatedInIsCounted(t *testing.T) {
	c := found(t, genesis.DefaultEngine)
	c.start(seats("east")...)
	c.auditor.awaitHealth()
	c.initValidator("heir", "east", "")
	c.pass("shared/genesis.pb", "heir/genesis.pb")
	c.govern("rotation east 0 %s", c.path("shared/heir.json"))
	c.start("heir")
	<-c.running["east0"].ended

	file := c.path("limits.proposal")
	c.run("propose limits east --trees 9 --validator %s --out %s", c.path("east6"), file)
	c.run("approve %s --validator %s", file, c.path("heir")).says("1 of the 5", "heir")
	c.run("approve %s --validator %s", file, c.path("east1")).says("2 of the 5", "heir, east1")
	c.kill(append(seats("east")[1:], "heir")...)
	c.run("approve %s --validator %s", file, c.path("east2")).says("2 of the 5", "1 by keys with no seat in epoch 0")
}

// From format 5 the ledger says what became of the proposal, as TestGoverningInBulk shows.
func TestEnactingAgainAfterAnApproverHasLeftDeniesNothing(t *testing.T) {
	c := found(t, genesis.DefaultEngine, "format = 4")
	c.start(seats("east")...)
	c.auditor.awaitHealth()
	file, short := c.path("limits.proposal"), c.path("short.proposal")
	c.run("propose limits east --trees 4321 --validator %s --out %s", c.path("east6"), file)
	for _, name := range seats("east")[:5] {
		write(t, short, read(t, file))
		c.run("approve %s --validator %s", file, c.path(name))
	}
	c.alice.run("enact %s", file)
	c.initValidator("heir", "east", "")
	c.pass("shared/genesis.pb", "heir/genesis.pb")
	c.govern("rotation east 0 %s", c.path("shared/heir.json"))
	c.start("heir")
	<-c.running["east0"].ended
	c.auditor.await(`"ledger":"east","epoch":1`, "health --json")
	c.auditor.awaitHealth()
	unaware := func() user { // Its folder has seen no handover.
		dir := t.TempDir()
		write(t, filepath.Join(dir, "genesis.pb"), read(t, c.path("shared/genesis.pb")))
		return user{t, "-n " + dir}
	}

	// A proposal of format 4 names no epoch, so nothing in it tells a folder that it is behind.
	c.initValidator("third", "east", "")
	c.auditor.run("propose rotation east 0 %s --out %s", c.path("shared/third.json"), c.path("again"))
	unaware().run("review %s", c.path("again")).says("heir", "epoch 1").omits("east0")

	for _, u := range []user{unaware(), c.auditor} {
		u.try("enact %s", file).exits(5).says("may have been enacted", "4 of the present")
	}
	c.auditor.try("enact %s", short).exits(1).says("3 of the validators of east have approved")
	c.run("approve %s --validator %s", file, c.path("heir"))
	for _, u := range []user{unaware(), c.auditor} {
		u.run("enact %s", file).says("has enacted proposal 0")
	}
}
