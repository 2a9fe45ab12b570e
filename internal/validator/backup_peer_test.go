package validator_test

import (
	"crypto"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/genesis"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/relay/relaypb"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

// anotherLedger returns validators on ports of their own. They have no genesis yet.
func (c *cluster) anotherLedger(name string) (seats []*seated, set *wire.ValidatorSet) {
	ports := &cluster{t: c.t}
	ports.reservePorts()
	set = &wire.ValidatorSet{Ledger: name, Scheme: wire.Scheme_SCHEME_ED25519}
	for seat := range seven.Seats {
		seats = append(seats, ports.newValidator(fmt.Sprint(name, seat)))
		set.Validators = append(set.Validators, seats[seat].public)
	}
	return seats, set
}

// foundWithPeer puts a second ledger into the genesis, and returns its validators.
func (c *cluster) foundWithPeer() []*seated {
	seats, set := c.anotherLedger("peer")
	ledger, first := &wire.LedgerGenesis{Validators: set, Engine: "simplex"}, c.seats[0]
	file, err := genesis.Assemble("test", first.Genesis.GetMembers(), []*wire.LedgerGenesis{first.Ledger, ledger})
	c.must(err)
	for seat, v := range seats {
		v.Genesis, v.Ledger, c.seats[seat].Genesis = file, ledger, file
	}
	trust, err := receipt.FromGenesis(file.Bytes)
	c.must(err)
	c.client = client.New(client.Config{Trust: trust})
	c.t.Cleanup(c.client.Close)
	return seats
}

// unrelaying loses all that is sent to other ledgers before some time.
type unrelaying struct {
	mesh.Sender
	until *atomic.Int64
}

func (u unrelaying) Send(to mesh.Key, channel mesh.Channel, message []byte) {
	if channel != mesh.Relay || time.Now().UnixMilli() >= u.until.Load() {
		u.Sender.Send(to, channel, message)
	}
}

// ungreeting sends one ledger nothing but the roll, until it is told to stop.
type ungreeting struct {
	mesh.Sender
	ledger *wire.ValidatorSet
	over   *atomic.Bool
}

func (u ungreeting) Send(to mesh.Key, channel mesh.Channel, message []byte) {
	var relayed relaypb.Message
	if u.over.Load() || u.ledger.Seat(to[:]) < 0 || proto.Unmarshal(message, &relayed) == nil && relayed.GetRoll() != nil {
		u.Sender.Send(to, channel, message)
	}
}

func TestALedgerComesBackFromALiveBackupThatFollowsAPeersProposal(t *testing.T) {
	t.Parallel()
	restoreAfterAProposal(t, "peer", 0)
}

func TestALedgerComesBackFromALiveBackupThatFollowsItsOwnProposal(t *testing.T) {
	t.Parallel()
	restoreAfterAProposal(t, "main", 0)
}

func TestALiveBackupWaitsForAPeersBatchThatIsSlowToArrive(t *testing.T) {
	t.Parallel()
	restoreAfterAProposal(t, "peer", 8*time.Second)
}

// restoreAfterAProposal has main register a ledger that does not acknowledge its greeting.
func restoreAfterAProposal(t *testing.T, lostLedger string, delay time.Duration) {
	c := newCluster(t, "simplex")
	up, peers := c.seats[:seven.Quorum], c.foundWithPeer()[:seven.Quorum]
	joiners, third := c.anotherLedger("third")
	var silentUntil atomic.Int64
	var greeted atomic.Bool
	for _, v := range up {
		v.WrapNetwork = func(s mesh.Sender) mesh.Sender { return ungreeting{unrelaying{s, &silentUntil}, third, &greeted} }
	}
	c.start(up...)
	c.start(peers...)
	c.ready(up...)
	c.ready(peers...)
	var keys []crypto.Signer
	for _, v := range up {
		keys = append(keys, v.Keys.Node)
	}
	if lostLedger == "main" { // It gives no backup unless the new ledger answers the roll.
		for _, v := range joiners {
			v.Genesis, v.Ledger = up[0].Genesis, &wire.LedgerGenesis{Validators: third, Engine: "simplex"}
		}
		c.start(joiners[:seven.Quorum]...)
		c.ready(joiners[:seven.Quorum]...)
	}
	decree, err := request.SignDecree(&wire.Proposal{
		Version: limits.Version, Consortium: up[0].Genesis.ID, Ledger: "main", Change: &wire.Proposal_Peer{Peer: third},
	}, keys...)
	c.must(err)
	silentUntil.Store(time.Now().Add(delay).UnixMilli())
	c.enact(decree)
	lost := map[string][]*seated{"main": up, "peer": peers}[lostLedger]
	_, backup := c.backUp(lost[0])

	witness, err := c.client.Validators("main")
	c.must(err)
	for _, v := range witness[:seven.Quorum] {
		c.until("the peer has acknowledged the registration, and the probes that followed it", func() bool {
			inspection, err := v.Inspect(c.ctx, alice)
			known := inspection.GetPeers()
			return err == nil && len(known) == 2 && known[1].Suspected && known[0].Sent > 0 && known[0].Acknowledged == known[0].Sent
		})
	}
	c.stop(lost...)
	greeted.Store(true)
	c.restore(backup, lost...)
	c.start(lost...)
	for _, v := range lost {
		c.until("the restored ledger runs", func() bool {
			select {
			case <-v.ended:
				t.Fatal(v.err)
			default:
			}
			return v.health().Ready
		})
	}
}
