package ledger_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/testing/long"
	"harbourline.example/calltree/internal/testing/outside"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

const usualThrongs = 60

var throngSeeds = flag.Int("throngs", usualThrongs, "how many seeds compare several threads with one")

// throng fills the blocks of three ledgers with random trees, and has a replica of each try them ahead of their turns.
type throng struct {
	*world
	*rand.Rand
	replicas []*testbed.Ledger
	// keys is how many there are of each kind. About one step in rarity is one that no trial can take.
	keys, rarity int
	sent         map[string][]*wire.Call
	trials       ledger.Trials
	// trouble, if it is set, comes before each round, and amend sees each payload before its block.
	trouble func(round int)
	amend   func(l *testbed.Ledger, payload *wire.Payload)
}

var throngLedgers = []string{"a", "b", "c"}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// newThrong makes one limit so low that the load keeps meeting it.
func newThrong(t *testing.T, seed int, crew testbed.Crew) *throng {
	g := &throng{Rand: rand.New(rand.NewPCG(uint64(seed), 0)), sent: map[string][]*wire.Call{}}
	g.keys, g.rarity = oneOf(g.Rand, 3, 30, 300), oneOf(g.Rand, 10, 100, 1000)
	var state strings.Builder
	for _, name := range throngLedgers {
		for key := range g.keys {
			fmt.Fprintf(&state, "%s f%d %d\n", name, key, oneOf[int64](g.Rand, 0, 8, 20, 1000, 1000, 1<<63-10))
		}
	}
	g.world = newWorld(t, state.String(), []*wire.Limits{
		{}, {Trees: 60}, {LocksPerRoot: 2}, {HoldsPerRoot: 20}, {BytesPerRoot: 60_000}, {StreamWindowBytes: 12_000},
		{BlockSteps: 400}, {BlockSteps: 4000}, {BlockSteps: 30_000}, {BlockSteps: 80_000},
	}[seed%10])
	for _, name := range throngLedgers {
		g.decree(g.ledger(name), opening(&wire.Port{Name: "s", Witnesses: []string{"bob"}}))
		config := g.ledger(name).Config
		config.Crew = crew
		g.replicas = append(g.replicas, must(g.ledger(name).Replica(config)))
	}
	return g
}

func (g *throng) script(depth int) string {
	var steps []string
	record, balance := fmt.Sprint("r/", g.IntN(g.keys)), fmt.Sprint("f", g.IntN(g.keys))
	callee := func() string { return fmt.Sprintf(" %s [ %s ]", oneOf(g.Rand, throngLedgers...), g.script(depth+1)) }
	for range g.IntN(5) {
		switch {
		case g.IntN(g.rarity) == 0:
			steps = append(steps, oneOf(g.Rand, "", "", "swallow ")+oneOf(g.Rand, "scan r/1", "scan f1", "balance "+balance,
				"open "+record, "get "+balance, "add "+record+" 1", "reject no", "shout 5000", "stumble", "ask x", "asked", "append log 1",
				"put "+record+" "+strings.Repeat("v", 20_000)))
		case depth < 2 && g.IntN(g.rarity) == 0:
			timer := fmt.Sprint(" t", g.IntN(g.keys), " ")
			steps = append(steps, oneOf(g.Rand, "cancel"+timer, "due"+timer, fmt.Sprintf("many%s 20 200 [ call%s ]", timer, callee()),
				fmt.Sprintf("attempt%s %d [ %s ]", timer, g.IntN(1500), g.script(depth+1))))
		case depth < 2 && g.IntN(3+depth) == 0:
			steps = append(steps, oneOf(g.Rand, "call", "start")+callee())
		default:
			steps = append(steps, oneOf(g.Rand, "get "+record, "update "+record, "peek "+record, "peek "+balance, "delete "+record,
				fmt.Sprint("put ", record, " ", strings.Repeat("v", oneOf(g.Rand, 1, 2, 3, 400))), "emit e",
				fmt.Sprint("add ", balance, " ", g.IntN(9)), fmt.Sprint("add ", balance, " ", -g.IntN(9)),
				fmt.Sprint("add ", balance, " ", g.IntN(17)-8), fmt.Sprint("spend ", g.IntN(oneOf(g.Rand, 100, 3000)))))
		}
	}
	if depth < 2 && g.IntN(12) == 0 {
		return "emit e forward" + callee()
	}
	return strings.Join(steps, " ")
}

// payload has new calls, and repeats, retries and questions about recent ones.
func (g *throng) payload(name string, calls int) *wire.Payload {
	payload, view := &wire.Payload{}, g.ledger(name).View()
	if g.IntN(5) > 0 {
		payload.Deliveries = g.ledger(name).Undelivered(g.ledgers)
	}
	// Delegates come and go, on one ledger at a time, while their trees run.
	clerk := func(age int) string { return fmt.Sprint("alice/", len(g.executed)/12-age) }
	for _, change := range []*wire.DelegateQuery{
		testbed.Adding(clerk(-1), &wire.Delegate{
			Methods: []string{name + "/s.run"}, ExpiresMs: testbed.StartMs + 60_000, Branch: wire.BranchOf(view.CutDigest),
		}),
		testbed.Revoking(clerk(len(g.executed) % 7)),
	} {
		query := &wire.Query{Ledger: name, ExpiresMs: g.nowMs + 9000, Delegates: change}
		payload.Queries = append(payload.Queries, testbed.SignQueryAs(query, "alice"))
	}
	for range calls {
		sent := g.sent[name]
		if len(sent) > 0 && g.IntN(10) == 0 {
			recent := oneOf(g.Rand, sent[max(len(sent)-oneOf(g.Rand, 3, 100), 0):]...)
			payload.Calls = append(payload.Calls, testbed.SignCall(recent, uint32(1+g.IntN(3))))
			payload.Queries = append(payload.Queries, testbed.SignQuery(&wire.Query{
				Ledger: name, Signer: recent.Signers[0], ExpiresMs: g.nowMs + 9000,
				Calls: []*wire.CallRef{{Submitter: recent.Signers[0], Id: recent.Id}},
			}))
			continue
		}
		call := &wire.Call{
			Id: fmt.Sprint("d", len(sent)), Method: name + "/s.run", Args: []byte(g.script(0)), ExpiresMs: g.nowMs + 60_000,
			Signers: []string{oneOf(g.Rand, "alice", "alice", "bob", testbed.Auditor)}, DeadlineMs: 1500, Cut: view.SignedCut,
		}
		signer := call.Signers[0]
		if signer == "alice" && len(sent)%4 == 0 {
			signer = clerk(0)
		}
		g.sent[name], payload.Calls = append(sent, call), append(payload.Calls, testbed.SignCallAs(call, 1, signer))
	}
	return payload
}

// run sends no new calls in the last few rounds.
func (g *throng) run(rounds int) {
	loaded := rounds - 6
	system, answers := new(outside.System), map[string][]port.Answer{}
	for round := range rounds {
		g.nowMs += oneOf[int64](g.Rand, 20, 20, 20, 150, 600)
		if g.trouble != nil {
			g.trouble(round)
		}
		for i, name := range throngLedgers {
			replica, payload := g.replicas[i], g.payload(name, g.IntN(50)*min(max(loaded-round, 0), 1))
			payload.Queries = append(payload.Queries, outside.Report(name, "s", "bob", g.nowMs, 0, answers[name]))
			if g.amend != nil {
				g.amend(g.ledger(name), payload)
			}
			got, err := replica.Repeat(payload, g.block(g.ledger(name), payload))
			require.NoError(g.t, err, "threads have changed a result")
			for _, leaf := range got.Leaves {
				if page, err := port.ParsePage(leaf.GetAnswer().GetOrders()); err == nil {
					answers[name] = system.Carry(page.Orders)
				}
			}
			g.trials = ledger.Trials{Tried: g.trials.Tried + got.Trials.Tried, Accepted: g.trials.Accepted + got.Trials.Accepted}
			if g.IntN(8) == 0 || round == rounds-1 {
				require.NoError(g.t, replica.Equals(g.ledger(name)), "threads have changed a result")
				require.NoError(g.t, replica.Restart(replica.Checkpoint()))
			}
		}
	}
}

// crewFor gives two seeds in seven real threads.
func crewFor(seed int) testbed.Crew {
	crew := testbed.Crew{Size: 2 + seed%3}
	if seed%7 > 1 {
		crew.Shuffle = rand.NewPCG(uint64(seed), 1)
	}
	return crew
}

func TestThreadsChangeNoResult(t *testing.T) {
	long.Test(t)
	for seed := range *throngSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			g := newThrong(t, seed, crewFor(seed))
			g.run(24)
			t.Log(g.trials)
			require.Positive(t, g.trials.Accepted)
			require.Greater(t, g.trials.Tried, g.trials.Accepted)
		})
	}
}
