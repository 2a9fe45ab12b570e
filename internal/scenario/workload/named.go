package workload

import (
	"fmt"
	"strings"
	"time"

	"harbourline.example/calltree/internal/testing/fault"
	"harbourline.example/calltree/internal/testing/geography"
)

// Named is a mix that can be run by name.
type Named struct {
	// Usage is the name, then its parameters, with colons between.
	Usage   string
	Summary string
	shape   func(m *Mix, args []string)
}

// Catalogue lists the named mixes. Each is the standard mix with something added or changed.
var Catalogue = []Named{
	{"standard", "the scenario's standard mix", func(*Mix, []string) {}},

	{"even", "accounts, countries and insurers drawn evenly", func(m *Mix, _ []string) { m.Skew = 0 }},
	{"steep", "a Zipf exponent of 2: one account is in most deals", func(m *Mix, _ []string) { m.Skew = 2 }},
	{"bursts", "four times the rate for half a second in every two", func(m *Mix, _ []string) { m.Burst = 4 }},
	{"resale", "half of the cargoes are resold after two seconds", func(m *Mix, _ []string) { m.Resale = 0.5 }},
	{"millions", "two million accounts", func(m *Mix, _ []string) { m.Accounts = 2_000_000 }},
	{"reads", "five committed reads for each deal", func(m *Mix, _ []string) { m.Reads = 5 }},
	{"wide-area", "40 ms between any two validators", scripted(delay(40, "validators"))},
	{"four-sites", "each ledger's seats are in London, Frankfurt, Amsterdam and Virginia", func(m *Mix, _ []string) {
		m.Sites = "four-sites"
	}},
	{"site-loss", "the same, and London is silent for a minute", func(m *Mix, _ []string) { loseSite(m, geography.London) }},
	{"outage:SITE", "the same, with another of the four sites", func(m *Mix, args []string) { loseSite(m, args[0]) }},
	{"regions", "whole ledgers are in London, Dubai, Singapore and Virginia", func(m *Mix, _ []string) { m.Sites = "regions" }},

	{"calm", "four sites, 10,000 a second, hot keys that move and tariffs that change; the next 17 add a trouble", troubled()},
	{"flap:SITE", "a site is away and back for 0.2 to 4 s at a time", atSite(flapping)},
	{"sick", "a machine on each side of the ocean is stopped for 10 ms in every 20", troubled(anywhere(twoSick))},
	{"sick-loss:SITE", "the same, while another site is lost", atSite(lost, twoSick)},
	{"sick-flap:SITE", "the same, while another site flaps", atSite(flapping, twoSick)},
	{"slow-disk", "a European machine has spells in which its syncs take 50 ms longer", troubled(anywhere(ailing(slowDisk)))},
	{"freezes", "it freezes for 150 to 700 ms every few seconds", troubled(anywhere(ailing(frozen)))},
	{"ailing", "it has spells of both, and of a quarter of its CPU", troubled(anywhere(ailing(slowDisk, frozen, throttled)))},
	{"ailing-flap:SITE", "the same, while another site flaps", atSite(flapping, ailing(slowDisk, frozen, throttled))},
	{"longer-trip", "one round trip within Europe grows by 100 ms", troubled(longerTrip)},
	{"longer-trips", "all of London's do, or all of Frankfurt's", troubled(longerTrips)},
	{"lossy-leader", "cash's leader loses a tenth of its packets", troubled(lossyLeader)},
	{"cut-links", "random links between machines are cut, and each quorum stays connected", troubled(cutMachineLinks)},
	{"cut-seat-links", "the same, with each link between two seats drawn by itself", troubled(cutSeatLinks)},
	{"jump", "a quarter of --rate, and for 10 s four members send the rest of it", jump},
	{"swamp", "half of --rate, then five times it, then half again", swamp(DefaultPatience)},
	{"swamp-once", "the same, with no retries", swamp(0)},
	{"half-cores", "the validators lose half of the cores", troubled(halfTheCores)},

	{"slow", "400 ms between ledgers; add --pools 10 to cool the hot pool", scripted(slowLinks)},
	{"slowest", "a 4 s round trip between ledgers", func(m *Mix, _ []string) {
		m.Rate, m.Deadline, m.Patience, m.script = 500, time.Minute, time.Minute, delay(2000, "ledgers")
	}},
	{"hot-account", "one account pays for half of all deals, and another takes over every 5 s", scripted(movingHeat)},
	{"hot-dry", "a balance that keeps running dry and being refilled", scripted(dryAccount)},
	{"hot-row", "every deal reads one tariff, which is rewritten while the hot pool is read exactly", scripted(hotRow)},
	{"contention", "sales, loans and inspections fight over a few cargoes, in opposite lock orders", scripted(contention)},
	{"brawls", "the same fights, as a dozen calls at once on each cargo every 10 s", scripted(brawls)},
	{"overload", "half of --rate, then three times it, then half again, with no retries", func(m *Mix, _ []string) {
		m.Patience, m.script = 0, surge(3)
	}},
	{"twice", "half of --rate, then twice it, then half again", scripted(surge(2))},
	{"five-times", "half of --rate, then five times it, then half again", scripted(surge(5))},
	{"flood", "one institution sends ten times --rate on top, with no retries", scripted(flood)},

	{"isolate:LEDGER", "a ledger is cut off for 30 s", partitioned("isolate", "both")},
	{"isolate-in:LEDGER", "it hears no other ledger", partitioned("isolate", "in")},
	{"isolate-out:LEDGER", "no other ledger hears it", partitioned("isolate", "out")},
	{"isolate-slow:LEDGER", "it is cut off with 400 ms between ledgers", partitioned("isolate", "both", slowLinks)},
	{"cut:LEDGER:PEER", "one link is cut for 30 s", partitioned("cut", "")},
	{"split:LEDGER", "a ledger has no quorum for 30 s", partitioned("split", "")},
	{"away:LEDGER", "it has none for two minutes", away},
	{"rotate-all", "every validator is replaced, one after another", func(m *Mix, _ []string) {
		m.Rate, m.Duration, m.script = 3400, 3*time.Minute, rotateAll
	}},
	{"rotating", "every ledger replaces a validator every 15 s", func(m *Mix, _ []string) {
		m.Rate, m.Duration, m.script = 3400, 2*time.Minute, rotating
	}},
	{"upgrade", "every validator leaves the release that --from names, and the ledgers switch format", func(m *Mix, _ []string) {
		m.Duration, m.script = 8*time.Minute, rollingUpgrade
	}},
	{"resize:LEDGER", "a ledger grows to 13 seats, one at a time, and then shrinks to 4", func(m *Mix, args []string) {
		m.Duration, m.script = 2*time.Minute, func(g *generator) { resize(g, args[0]) }
	}},
	{"rotate-dead", "f validators of each ledger die, and are replaced", scripted(rotateDead)},
	{"rotate-unseen:LEDGER:PEER", "the peer replaces every validator while the ledger is cut off", withArgs(rotateUnseen)},

	{"down", "f validators of each ledger are dead throughout: as many as it tolerates", scripted(faultyDown)},
	{"two-down", "the same, by its name for ledgers of seven", scripted(faultyDown)},
	{"kill", "f validators of each ledger are killed, and recover", scripted(faultyHit("kill", ""))},
	{"pause", "f of each are frozen, and wake", scripted(faultyHit("pause", ""))},
	{"wipe", "f of each lose their disks", scripted(faultyHit("wipe", ""))},
	{"rewind", "f of each come back with old disks", scripted(faultyHit("rewind", ""))},
	{"lie:HOW", "f of each lie: " + strings.Join(fault.Lies, ", "), func(m *Mix, args []string) {
		m.script = faultyHit("lie", args[0])
	}},
	{"lying-leaders:HOW", "the same, with each ledger's leader and the next in line as the liars", withArgs(lyingLeaders)},
	{"skew", "f clocks of each ledger are an hour out", scripted(skewClocks)},
	{"kill-leaders", "each ledger's leader is killed in turn", scripted(inTurn("kill", fault.Leader))},
	{"kill-two-leaders", "all the leaders are killed at once for good, and later their successors", scripted(killTwoLeaders)},
	{"pause-leaders", "each ledger's leader is frozen in turn", scripted(inTurn("pause", fault.Leader))},
	{"slow-disk-leader", "the syncs of cash's leader take 50 ms longer", scripted(limping("slow-disk", new(50.0)))},
	{"throttled-leader", "cash's leader runs for a quarter of the time", scripted(limping("throttle", nil))},
	{"severed-leader", "cash's leader is cut off from the other ledgers", scripted(limping("sever", nil))},
	{"rolling-restart", "every validator is restarted, one of each ledger at a time", scripted(rollingRestart)},
	{"kill-ledgers", "each ledger is killed whole in turn", scripted(inTurn("kill", fault.All))},
	{"blackout", "every validator is killed at once", scripted(blackout)},
	{"rebuild:LEDGER", "f validators are wiped and rejoin, then f others are killed", withArgs(rebuild)},
	{"random", "faults of every kind, drawn from the seed", scripted(randomFaults)},
}

// Lookup returns a named mix. The name is followed by its parameters, as in isolate:cash.
func Lookup(name string) (Mix, error) {
	given := strings.Split(name, ":")
	for _, named := range Catalogue {
		wanted := strings.Split(named.Usage, ":")
		if wanted[0] != given[0] {
			continue
		}
		if len(wanted) != len(given) {
			return Mix{}, fmt.Errorf("the workload %q is written %s", name, named.Usage)
		}
		mix := Standard()
		named.shape(&mix, given[1:])
		return mix, nil
	}
	return Mix{}, fmt.Errorf("no workload is named %q: 'calltree workload --list' lists them", name)
}

// script adds to the standard traffic.
type script = func(*generator)

func scripted(s script) func(*Mix, []string) {
	return func(m *Mix, _ []string) { m.script = s }
}

func withArgs(s func(g *generator, args []string)) func(*Mix, []string) {
	return func(m *Mix, args []string) { m.script = func(g *generator) { s(g, args) } }
}
