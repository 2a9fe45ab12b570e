package sim

import (
	"strconv"
	"testing"
)

func TestPortSeeds(t *testing.T) {
	runSeeds(t, *seedCount/4, 125, RunPorts, []string{
		"booked orders", "STATUS_REJECTED outside", "silences of a connector", "crashes of a connector", "old pages", "old reports",
		"tries beside a deal's own",
	})
}

// Only `make mutants` plants more than the first of these.
var portMutants = []mutant{
	{"two witnesses of seven are believed", Booked, "orders/witness.go", ">= port.Quorum(len(b.Port.Witnesses))", ">= 2"},
	{"a hold that no vote counted is confirmed", Booked, "port.go", "case ask.Votes < counted:", "case counted > 0:"},
	{"a vote does not name its orders", Booked, "vote.go", ", p.asksSinceVote()", ", nil"},
	{
		"a try that has waited too long is forgotten", Booked,
		"port_report.go", "\t\t\tbook.List(e, port.Cancel, l.clock)", "\t\t\tbook.Close(e)",
	},
	{"an answer to a try ends its cancel", Booked, "port_report.go", "case state == port.Held:\n\tcase verb", "case verb"},
}

func TestBugsInPortsAreCaught(t *testing.T) {
	mutants := portMutants
	if *seedCount < rareSeeds {
		mutants = mutants[:1]
	}
	plant(t, mutants, "ledger", func(breaks string) []string {
		return []string{"-run", "^TestPortSeeds$", "-until", breaks, "-seeds", strconv.Itoa(4 * uncommonSeeds)}
	})
}
