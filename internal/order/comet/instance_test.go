package comet

import (
	"slices"
	"sync"
	"testing"

	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/types"

	"harbourline.example/calltree/internal/order/comet/cometpb"
)

var none types.BlockID

// voter is an instance whose votes a test can await. It may be stopped and started again on the same disk.
type voter struct {
	*instance
	t    *testing.T
	dir  string
	cast chan *types.Vote
}

func newVoter(t *testing.T) *voter {
	v := &voter{t: t, dir: t.TempDir(), cast: make(chan *types.Vote, 1000)}
	v.boot()
	t.Cleanup(v.shutDown)
	return v
}

func (v *voter) boot() {
	c := chainAt(1)
	v.instance = &instance{
		chain: c, seat: ourSeat, nodeKey: keys[ourSeat], log: openTestLog(v.t, v.dir), unlinked: new(sync.Map),
		propose: func() []byte { return nil },
		deposed: func() bool { return false },
		broadcast: func(message *cometpb.Message) {
			for _, vote := range c.decodeVotes(message.GetVotes()) {
				v.cast <- vote
			}
		},
	}
	must(v.t, v.start())
}

func (v *voter) shutDown() {
	v.stop()
	must(v.t, v.log.close())
}

func (v *voter) hear(from p2p.ID, votes []byte) { v.addVotes(from, v.decodeVotes(votes)) }

func (v *voter) awaitRound(round int32) {
	v.t.Helper()
	for v.round.Load() < round {
		next(v.t, v.newRound)
	}
}

// expect fails unless the voter's next vote is this one.
func (v *voter) expect(want []byte) {
	v.t.Helper()
	if got := next(v.t, v.cast); !slices.Equal(appendVote(nil, got), want) {
		v.t.Fatalf("voted %v, want %v", got, v.decodeVotes(want))
	}
}

func TestLockSurvivesRestart(t *testing.T) {
	v := newVoter(t)
	first := v.idOf(0, "first")
	v.offer(v.proposal(0, -1, 0, "first"))
	v.expect(v.prevotes(0, first, ourSeat))
	v.hear("peer", v.prevotes(0, first, 0, 1, 2, 3))
	v.expect(v.precommits(0, first, ourSeat))

	v.shutDown()
	v.boot()
	v.offer(v.proposal(0, -1, 0, "the leader's other block"))
	v.hear("peer", v.precommits(0, none, 0, 1, 2, 3))
	v.awaitRound(1)
	v.offer(v.proposal(1, -1, 1, "second"))
	v.expect(v.prevotes(1, first, ourSeat))

	v.shutDown()
	v.boot()
	v.hear("peer", v.prevotes(1, first, 0, 1, 2, 3))
	v.expect(v.precommits(1, first, ourSeat))
	v.hear("peer", v.precommits(1, first, 0, 1, 2, 3))
	if decision := next(t, v.decided); string(decision.Payload) != "first" || !v.proves(decision) {
		t.Fatalf("decided %v", decision)
	}
}

func TestAnotherValidatorsRecordIsIgnored(t *testing.T) {
	v := newVoter(t)
	v.shutDown()
	log := openTestLog(t, v.dir)
	must(t, log.saveRecord(1, &cometpb.Record{Votes: v.prevotes(0, none, 2), LockedRound: -1}))
	must(t, log.close())
	v.boot()
	v.offer(v.proposal(0, -1, 0, "block"))
	v.expect(v.prevotes(0, v.idOf(0, "block"), ourSeat))
}

func TestLiarCannotHideAPolka(t *testing.T) {
	v := newVoter(t)
	id := v.idOf(0, "block")
	v.offer(v.proposal(0, -1, 0, "block"))
	v.expect(v.prevotes(0, id, ourSeat))
	v.hear("liar", v.prevotes(0, none, 0, 1))
	v.hear("witness", v.prevotes(0, id, 0, 1, 2, 3, 4))
	v.expect(v.precommits(0, id, ourSeat))
}

func TestBlockProposedAgainNeedsItsOwnPolka(t *testing.T) {
	for author, valid := range map[uint32]bool{0: true, 1: false} {
		v := newVoter(t)
		id := v.idOf(0, "block")
		v.hear("peer", v.prevotes(1, none, 0, 1))
		v.hear("peer", v.precommits(2, none, 0, 1, 2, 3, 4))
		v.expect(v.precommits(2, none, ourSeat))
		v.awaitRound(3)
		v.hear("peer", v.prevotes(0, id, 0, 1, 2, 3, 4))
		v.offer(v.proposal(3, 0, author, "block"))
		if !valid {
			id = none
		}
		v.expect(v.prevotes(3, id, ourSeat))
	}
}

// One peer proves far more future rounds than CometBFT allows it, with more votes than the statistics queue holds.
func TestFollowsAQuorumThroughManyRounds(t *testing.T) {
	v := newVoter(t)
	v.hear("peer", slices.Concat(v.prevotes(5000, none, 0), v.prevotes(5001, none, 0)))
	for round := int32(7); round <= 7*220; round += 7 {
		v.hear("peer", v.prevotes(round, none, 0, 1, 2, 3, 4))
		v.awaitRound(round)
	}
	if round := v.round.Load(); round != 7*220 {
		t.Fatalf("reached round %d, which no quorum is in", round)
	}
}

func TestForgedDecisionsProveNothing(t *testing.T) {
	c := chainAt(1)
	id, retired := c.idOf(0, "block"), newChain([]byte("another consortium"), validators, 1, 0)
	if !c.proves(c.decision("block")) {
		t.Fatal("a true decision is refused")
	}
	for name, forge := range map[string]func(*cometpb.Decision){
		"another payload": func(d *cometpb.Decision) { d.Payload = []byte("other") },
		"another author":  func(d *cometpb.Decision) { d.Author = 1 },
		"another height":  func(d *cometpb.Decision) { d.Votes = chainAt(2).decision("block").Votes },
		"another chain":   func(d *cometpb.Decision) { d.Votes = retired.precommits(0, id, 0, 1, 2, 3, 4) },
		"no votes":        func(d *cometpb.Decision) { d.Votes = nil },
		"four signers":    func(d *cometpb.Decision) { d.Votes = c.precommits(0, id, 0, 1, 2, 3, 3) },
		"prevotes":        func(d *cometpb.Decision) { d.Votes = c.prevotes(0, id, 0, 1, 2, 3, 4) },
		"one prevote":     func(d *cometpb.Decision) { d.Votes = append(c.precommits(0, id, 0, 1, 2, 3), c.prevotes(0, id, 4)...) },
		"two rounds": func(d *cometpb.Decision) {
			d.Votes = append(c.precommits(0, id, 0, 1, 2), c.precommits(1, id, 3, 4)...)
		},
		"a changed bit": func(d *cometpb.Decision) { d.Votes[len(d.Votes)-9] ^= 1 },
	} {
		decision := c.decision("block")
		if forge(decision); c.proves(decision) {
			t.Errorf("a decision with %s is accepted", name)
		}
	}
}
