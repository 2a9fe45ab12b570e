package cli_test

import (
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
