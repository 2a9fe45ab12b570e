package comet

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cometbft/cometbft/types"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/budget"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/comet/cometpb"
	"harbourline.example/calltree/wire"
)

// driven is a replica that a test steps by hand, so that none of its timers fires. It is its own application and network.
type driven struct {
	*replica
	t         testing.TB
	delivered []string
	// saved has the last height that the log had at each delivery.
	saved []uint64
	age   time.Duration
	// handOver is the set that the next block begins.
	handOver *wire.ValidatorSet

	votes, decisions atomic.Int32
}

func drive(t testing.TB, height uint64) *driven {
	d := &driven{t: t}
	e, err := New(order.Config{Height: height, Validators: validators, Key: keys[ourSeat], Network: d, Application: d, Log: quiet})
	must(t, err)
	d.replica = newReplica(e.(*engine), openTestLog(t, t.TempDir()))
	t.Cleanup(func() {
		d.closeInstance()
		must(t, d.log.close())
	})
	return d
}

func (d *driven) Propose(uint64) []byte { return nil }
func (d *driven) Preview([]byte)        {}

func (d *driven) Deliver(block order.Block) (*wire.ValidatorSet, error) {
	d.delivered, d.saved = append(d.delivered, string(block.Payload)), append(d.saved, d.log.top(block.Height-1))
	next := d.handOver
	d.handOver, d.age = nil, block.Age
	return next, nil
}

func (d *driven) Send(_ order.NodeKey, data []byte) {
	message, _ := decode(data)
	if message.GetDecision() != nil {
		d.decisions.Add(1)
	}
	if slices.ContainsFunc(chainAt(message.GetHeight()).decodeVotes(message.GetVotes()), isOurs) {
		d.votes.Add(1)
	}
}

func isOurs(vote *types.Vote) bool { return vote.ValidatorIndex == ourSeat }

func (d *driven) hearBytes(seat int, data []byte) {
	d.Receive(order.NodeKey(validators.Validators[seat].NodeKey), data)
	for len(d.inbox.queue) > 0 {
		must(d.t, d.receive(<-d.inbox.queue))
	}
}

// answer has peers answer the replica's question from a height.
func (d *driven) answer(height uint64, status *cometpb.Status, seats ...int) {
	status.Echo = d.startup.question
	for _, seat := range seats {
		d.hearBytes(seat, seal(height, &cometpb.Message{Body: &cometpb.Message_Status{Status: status}}))
	}
}

// agree has five peers decide the next block, and reports whether the replica voted too.
func (d *driven) agree() (voted bool) {
	c, before := d.chain, d.votes.Load()
	proposal := c.proposal(0, -1, uint32(c.leader), "block")
	d.hearBytes(c.leader, seal(c.height, &cometpb.Message{Body: &cometpb.Message_Proposal{Proposal: proposal}}))
	votes := c.precommits(0, c.idOf(proposal.Author, "block"), 0, 1, 2, 3, 4)
	d.hearBytes(1, seal(c.height, &cometpb.Message{Body: &cometpb.Message_Votes{Votes: votes}}))
	must(d.t, d.decide(next(d.t, d.instance.decided)))
	return d.votes.Load() > before
}

// serve has a seat answer a fetch.
func (d *driven) serve(seat int, run ...*cometpb.Decision) {
	last := run[len(run)-1]
	last.Last = true
	for _, decision := range run {
		d.hearBytes(seat, seal(last.Height+1, &cometpb.Message{Body: &cometpb.Message_Decision{Decision: decision}}))
	}
}

func TestStarterAbstainsForTwoHeights(t *testing.T) {
	d := drive(t, 0)
	for seat := range ourSeat {
		d.hearBytes(seat, seal(1, &cometpb.Message{Body: &cometpb.Message_Status{Status: &cometpb.Status{}}}))
	}
	if d.answer(1, &cometpb.Status{}, 0, 1, 2); d.CaughtUp() {
		t.Fatal("caught up on three answers and some messages that may be old")
	}
	if d.answer(2, &cometpb.Status{}, 3); d.CaughtUp() {
		t.Fatal("caught up while behind the fourth answer")
	}
	d.serve(3, chainAt(1).decision("fetched"))
	if !d.CaughtUp() {
		t.Fatal("not caught up after fetching the tip")
	}
	if voted := []bool{d.agree(), d.agree(), d.agree()}; !slices.Equal(voted, []bool{false, false, true}) {
		t.Errorf("voted at the three heights past the tip: %v", voted)
	}
}

// replacing returns the next epoch's set, in which a stranger has a seat.
func replacing(seat int) *wire.ValidatorSet {
	set := proto.CloneOf(validators)
	set.Epoch, set.Validators[seat].NodeKey = 1, stranger[:]
	return set
}

var stranger = order.NodeKey{1}

// The leaver and two others never heard of the handover, and the fourth answer is a liar's. The rest went on without them.
func TestStarterProvesTheTipAgainAfterAHandover(t *testing.T) {
	d := drive(t, 0)
	d.answer(1, &cometpb.Status{}, 0, 1, 2, 3)
	d.handOver = replacing(0)
	for height := uint64(1); height <= 3; height++ {
		must(t, d.decide(&cometpb.Decision{Height: height}))
	}
	if !d.abstains() {
		t.Fatal("it would vote, on the word of three of the new set")
	}
	d.answer(4, &cometpb.Status{}, 4)
	if d.startup.through != 5 {
		t.Errorf("with the tip at 3, it abstains through %d", d.startup.through)
	}
}

func TestStarterWithNoSeatNeedsFiveAnswers(t *testing.T) {
	d := drive(t, 0)
	d.chain.set = replacing(ourSeat)
	if d.answer(1, &cometpb.Status{}, 0, 1, 2, 3); d.CaughtUp() {
		t.Fatal("four answers were enough")
	}
	if d.answer(1, &cometpb.Status{}, 4); !d.CaughtUp() {
		t.Fatal("five answers were not enough")
	}
}

func TestBlockThatTheLeaderWithholdsIsFetchedAtOnceButNotTwiceFromALiar(t *testing.T) {
	const liar, honest = 1, 2
	d := drive(t, 0)
	d.answer(1, &cometpb.Status{}, 0, 1, 2, 3)
	voteAhead := func(seat int) {
		d.hearBytes(seat, seal(2, &cometpb.Message{Body: &cometpb.Message_Votes{Votes: chainAt(2).prevotes(0, none, seat)}}))
	}
	asked := func(seat int) bool { return d.fetch.source != nil && d.chain.seat(d.fetch.source.key[:]) == seat }
	if voteAhead(liar); !asked(liar) {
		t.Fatal("it waits for a stall")
	}
	d.fetch.began = d.fetch.began.Add(-fetchTimeout)
	must(t, d.endFetch(0))
	voteAhead(liar)
	if voteAhead(honest); !asked(honest) {
		t.Error("it waits for the peer that has just ignored it")
	}
}

func TestFetchedBlocksAreSavedTogetherBeforeAnyIsDelivered(t *testing.T) {
	const full = fetchBytes / leastBlockBytes
	next := replacing(ourSeat)
	for name, c := range map[string]struct {
		blocks uint64
		change func(d *driven, run []*cometpb.Decision)
		want   []uint64
	}{
		"an answer":                  {3, nil, []uint64{3, 3, 3}},
		"more than any answer":       {full + 1, nil, append(slices.Repeat([]uint64{full}, full), full+1)},
		"an answer with a forgery":   {4, func(_ *driven, run []*cometpb.Decision) { run[2].Payload = nil }, []uint64{2, 2}},
		"an answer with a gap":       {4, func(_ *driven, run []*cometpb.Decision) { run[2] = run[3] }, []uint64{2, 2}},
		"old keys, after a handover": {3, func(d *driven, _ []*cometpb.Decision) { d.handOver = next }, []uint64{3}},
		"an answer across a handover": {3, func(d *driven, run []*cometpb.Decision) {
			d.handOver, run[1], run[2] = next, newChain(nil, next, 2, 0).decision("new"), newChain(nil, next, 3, 0).decision("new")
		}, []uint64{1, 3, 3}},
	} {
		d, run := drive(t, 0), []*cometpb.Decision(nil)
		for height := range c.blocks {
			run = append(run, chainAt(height+1).decision("fetched"))
		}
		if d.answer(c.blocks+1, &cometpb.Status{}, 0); c.change != nil {
			c.change(d, run)
		}
		if d.serve(0, run...); !slices.Equal(d.saved, c.want) {
			t.Errorf("%s: at each delivery the log ended at %v, want %v", name, d.saved, c.want)
		}
	}
}

func TestABlockThatIsDecidedDuringAFetchIsDeliveredOnce(t *testing.T) {
	d := drive(t, 0)
	d.answer(3, &cometpb.Status{}, 0)
	d.hearBytes(0, seal(3, &cometpb.Message{Body: &cometpb.Message_Decision{Decision: chainAt(1).decision("first")}}))
	must(t, d.decide(chainAt(1).decision("first")))
	if d.serve(0, chainAt(2).decision("second")); !slices.Equal(d.delivered, []string{"first", "second"}) {
		t.Errorf("delivered %q", d.delivered)
	}
}

func TestABlockSaysHowLongItsNewsWaitedInTheInbox(t *testing.T) {
	d := drive(t, 0)
	d.answer(2, &cometpb.Status{}, 0)
	decision := chainAt(1).decision("first")
	decision.Last, d.newsAt = true, d.newsAt.Add(-2*time.Hour)
	message := &cometpb.Message{Height: 2, Body: &cometpb.Message_Decision{Decision: decision}}
	must(t, d.receive(envelope{from: d.fetch.source.key, Message: message, arrived: time.Now().Add(-time.Hour)}))
	if d.age < time.Hour || d.age >= 2*time.Hour {
		t.Errorf("news that arrived an hour ago is %v old", d.age)
	}
}

func TestReplayPassesOverADecisionWithAnotherPayload(t *testing.T) {
	d := drive(t, 0)
	damaged := chainAt(2).decision("second")
	damaged.Payload = []byte("an earlier lock")
	must(t, d.log.saveDecision(chainAt(1).decision("first")))
	must(t, d.log.saveDecision(damaged))
	if must(t, d.replay(t.Context())); !slices.Equal(d.delivered, []string{"first"}) {
		t.Errorf("delivered %q", d.delivered)
	}
}

func TestLiarIsServedFewBlocks(t *testing.T) {
	d := drive(t, 0)
	must(t, d.log.saveDecision(&cometpb.Decision{Height: 1, Payload: make([]byte, 1<<20)}))
	synctest.Test(t, func(t *testing.T) {
		d.fetches, d.laggards = newMailbox[uint64](), newMailbox[struct{}]()
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		var server sync.WaitGroup
		server.Go(func() { d.serveFetches(ctx, d.log) })
		for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
			d.fetches.put(stranger, 1)
		}
		served := d.decisions.Load()
		if server.Wait(); served == 0 || served > 11 {
			t.Errorf("it was served %d MiB in a tenth of a second", served)
		}
	})
}

func TestStarterVotesIfNoQuorumIsLeftWithoutIt(t *testing.T) {
	d := drive(t, 0)
	d.answer(1, &cometpb.Status{}, 0, 1, 2)
	if d.answer(1, &cometpb.Status{Starting: true}, 3); !d.abstains() {
		t.Fatal("it votes although five others can")
	}
	if d.answer(1, &cometpb.Status{Starting: true}, 4); !d.agree() {
		t.Fatal("it abstains although only four others vote")
	}
}

func TestTwoLiarsNameNoLeaderAndForceNoSnapshot(t *testing.T) {
	d := drive(t, 10)
	if d.answer(11, &cometpb.Status{Leader: new(uint32(5))}, 0, 1); d.leaderKnown {
		t.Error("two peers named the leader")
	}
	if d.answer(11, &cometpb.Status{Leader: new(uint32(3))}, 2, 3, 4); d.chain.leader != 3 {
		t.Error("three peers did not name the leader")
	}
	d.answer(99, &cometpb.Status{Base: 50}, 0, 1)
	d.Receive(stranger, seal(99, &cometpb.Message{Body: &cometpb.Message_Status{Status: &cometpb.Status{Base: 50}}}))
	must(t, d.receive(<-d.inbox.queue))
	must(t, d.stalled())
	if d.answer(99, &cometpb.Status{Base: 50}, 2); !errors.Is(d.stalled(), order.ErrBehind) {
		t.Error("three peers have pruned the next block, yet the replica goes on waiting")
	}
}

func TestFloodFillsOnlyTheFloodersShare(t *testing.T) {
	d := drive(t, 0)
	d.answer(1, &cometpb.Status{}, 0, 1, 2, 3)
	const queuedMessages = budget.HeldBytes / budget.LeastHeld
	for range 2 * queuedMessages {
		d.hearBytes(5, seal(3, &cometpb.Message{Body: &cometpb.Message_Votes{Votes: make([]byte, ballotBytes)}}))
	}
	if d.agree(); len(d.early) != queuedMessages || len(d.delivered) != 1 {
		t.Errorf("%d messages are held and %d blocks delivered", len(d.early), len(d.delivered))
	}
}

// FuzzReceive has one peer, the leader, say anything. It must not crash the replica, or have it deliver another block.
func FuzzReceive(f *testing.F) {
	c := chainAt(1)
	ahead := seal(9, &cometpb.Message{Body: &cometpb.Message_Status{Status: &cometpb.Status{Question: 1, Leader: new(uint32(2))}}})
	proposal := seal(1, &cometpb.Message{Body: &cometpb.Message_Proposal{Proposal: c.proposal(0, -1, 0, "block")}})
	f.Add(ahead, seal(9, &cometpb.Message{Body: &cometpb.Message_Decision{Decision: c.decision("block")}}))
	f.Add(proposal, seal(1, &cometpb.Message{Body: &cometpb.Message_Votes{Votes: c.prevotes(0, c.idOf(0, "block"), 0, 1, 2, 3, 4)}}))
	f.Add(proposal, seal(1, &cometpb.Message{Body: &cometpb.Message_Fetch{Fetch: &cometpb.Fetch{}}}))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		d := drive(t, 0)
		d.answer(1, &cometpb.Status{Starting: true}, 1, 2, 3, 4)
		d.hearBytes(0, first)
		d.hearBytes(0, second)
		for peer, height := range d.fetches.take() {
			d.serveFetch(d.log, peer, height)
		}
		if len(d.delivered) == 0 { // The honest peers' votes queue behind the liar's, so it has been heard out.
			in := d.instance
			in.addVotes("honest", c.decodeVotes(c.prevotes(9, none, 1, 2, 3, 4, 5)))
			for in.round.Load() < 9 && len(in.decided)+len(in.failed) == 0 {
				runtime.Gosched()
			}
			if len(in.failed) > 0 {
				t.Fatal(<-in.failed)
			}
		} else if !slices.Equal(d.delivered, []string{"block"}) {
			t.Fatalf("delivered %q", d.delivered)
		}
	})
}
