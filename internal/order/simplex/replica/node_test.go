package replica

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/bits"
	"math/rand/v2"
	"time"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/simplex/blocklog"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

var consortium = []byte("consortium")

// state is the toy application's whole state. A payload is a nonce, and then an input and an epoch to rise to.
type state struct{ height, epoch, input uint64 }

func (s state) after(payload []byte) state {
	if s.height++; len(payload) > 0 {
		s.input = max(s.input, binary.BigEndian.Uint64(payload[8:]))
		s.epoch = min(max(s.epoch, binary.BigEndian.Uint64(payload[16:])), s.epoch+1)
	}
	return s
}

// node is one validator's machine, and its replica's host.
type node struct {
	*world
	key           order.NodeKey
	liar, censors bool
	// retired means that it has been stopped for good.
	retired    bool
	disk       *disk
	checkpoint state
	// onDiskFailure is called after a failed write has stopped the node.
	onDiskFailure func()
	// clock is the node's own time, and it runs fast by leaping.
	clock time.Duration
	// slowness is the most time that it takes to execute a block, or to notice an input.
	slowness    time.Duration
	pausedUntil time.Duration
	// gap is what its application says that it would leave between blocks.
	gap time.Duration
	// distance is added to the delay of its messages, both ways, and each of its syncs takes syncTime.
	distance, syncTime time.Duration
	// site is a key of siteTrips, or 0. The other ledgers are peersAway from it.
	site      byte
	peersAway time.Duration
	// queueing is added to the pings that it answers.
	queueing time.Duration
	// checks counts the signatures that it has verified, all of which pass if it is credulous.
	checks    int
	credulous bool

	process
}

// process is what a crash loses.
type process struct {
	replica  *Replica
	log      *blocklog.Log
	state    state
	inbox    []func(*Replica)
	stepping bool
	alarm    time.Duration
	// advancing is set while the replica acts. The disk had then been synced syncsBefore times.
	advancing   bool
	syncsBefore int
	// sealing is true from an epoch's last block to the next one, which is where a validator checkpoints.
	sealing bool
	// busyUntil is when the last block that it was given will have been executed.
	busyUntil time.Duration
	// shown is the last height that it has been shown before that was final.
	shown uint64
	// signatures leave once the present step is over.
	signatures []func()

	offered   uint64
	offeredAt time.Duration
	// It has been waiting for an input to be executed since this time and height.
	waitingSince time.Duration
	waitingFrom  uint64
	// lastSent saves decoding a broadcast six times.
	lastSent    []byte
	lastDecoded *Message
}

func (w *world) newNode(key order.NodeKey) *node {
	n := &node{world: w, key: key, disk: newDisk()}
	w.nodes = append(w.nodes, n)
	return n
}

func (n *node) running() bool { return n.replica != nil }

func (n *node) start() {
	if n.running() || n.retired {
		return
	}
	log, err := blocklog.Open(blocklog.Config{
		FS: n.disk, FileBytes: n.fileBytes, Checkpoint: n.checkpoint.height, Seed: n.random.Uint64(),
	})
	if err != nil {
		n.stopWith(err)
		return
	}
	n.process = process{log: log, state: n.checkpoint}
	n.beginWaiting()
	n.replica, err = New(Config{
		Consortium: consortium, Height: n.state.height, Validators: n.sets[n.state.epoch],
		Self: n.key, Nonce: n.random.Uint64() | 1, Log: log, Host: n, Pace: n, Neighbours: n,
		Format: n.ownFormat,
	})
	if err != nil {
		n.stopWith(err)
		return
	}
	for _, peer := range n.nodes {
		connect(n, peer)
		connect(peer, n)
	}
	n.take(nil)
}

func (n *node) ownFormat() uint32 {
	if n.state.height < n.switchesAt {
		return limits.SharedFormat
	}
	return n.format
}

func (n *node) kill() { n.process = process{} }

func (n *node) stopWith(err error) {
	n.kill()
	switch {
	case errors.Is(err, errDisk):
		n.onDiskFailure()
	case errors.Is(err, order.ErrBehind):
		n.takeSnapshot()
	default:
		violate("a replica stopped: %v", err)
	}
}

func (n *node) takeSnapshot() {
	n.kill()
	if n.snapshot.height > n.checkpoint.height {
		n.checkpoint = n.snapshot
	}
	n.after(50*time.Millisecond, n.start)
}

// guard makes an action lapse if the present process ends first.
func (n *node) guard(do func()) func() {
	replica := n.replica
	return func() {
		if n.replica == replica {
			do()
		}
	}
}

// take queues an input, which may be nil, for the next step.
func (n *node) take(input func(*Replica)) {
	if input != nil {
		n.inbox = append(n.inbox, input)
	}
	if !n.stepping {
		n.stepping = true
		n.after(max(n.pausedUntil-n.now, n.upTo(n.slowness/8)), n.guard(n.step))
	}
}

func (n *node) step() {
	inbox := n.inbox
	n.inbox, n.stepping = nil, false
	for _, input := range inbox {
		input(n.replica)
	}
	if n.meddle != nil && !n.liar {
		n.meddle(n)
	}
	n.advancing, n.syncsBefore = true, n.disk.syncs
	next, err := n.replica.Advance()
	n.pausedUntil = max(n.pausedUntil, n.now+n.syncing())
	n.advancing = false
	for ; len(n.signatures) > 0 && err == nil; n.signatures = n.signatures[1:] {
		n.signatures[0]()
	}
	switch {
	case err != nil:
		n.stopWith(err)
	case next != 0 && next <= n.Now():
		violate("a replica asked to be called again at once, and would spin\n%s", n.world)
	case next != 0 && (n.alarm == 0 || next < n.alarm):
		n.alarm = next
		n.after(next-n.Now(), n.guard(func() {
			if n.alarm == next {
				n.alarm = 0
				n.take(nil)
			}
		}))
	}
}

// remind is the application noticing that an input has not been executed.
func (n *node) remind() {
	switch {
	case !n.running():
	case n.state.epoch+1 < n.snapshot.epoch, n.isStranded(): // Too many of the peers that it knows may have left.
		n.takeSnapshot()
	case n.state.input >= n.input:
		n.beginWaiting()
	case n.now-n.waitingSince > 3*time.Second+10*n.delay && n.state.height >= n.waitingFrom+censoredBlocks:
		n.beginWaiting()
		n.take((*Replica).Complain)
	default:
		n.take((*Replica).Wake)
	}
}

// isStranded reports whether the node has missed a handover, and the few of its old set that are ahead have all pruned its next
// block. The engine cannot believe so few. A validator's driver hears of the handover, and takes a snapshot from the new set.
func (n *node) isStranded() bool {
	r := n.replica
	if n.state.epoch >= n.snapshot.epoch || r.fetcher.gone == 0 {
		return false
	}
	var ahead uint
	for _, peer := range n.nodes {
		if seat := r.seatOf(peer.key); seat != guest && !peer.liar && !peer.retired &&
			(!peer.running() || peer.state.height > n.state.height) {
			ahead |= 1 << seat
		}
	}
	return ahead&^r.fetcher.gone == 0 && bits.OnesCount(ahead) <= r.set.Faulty()
}

func (n *node) beginWaiting() { n.waitingSince, n.waitingFrom = n.now, n.state.height }

func (n *node) Now() time.Duration { return n.now + n.clock + n.syncing() }

// syncing is how long the present step has waited for the disk.
func (n *node) syncing() time.Duration {
	if !n.advancing {
		return 0
	}
	return time.Duration(n.disk.syncs-n.syncsBefore) * n.syncTime
}

func (n *node) Gap() time.Duration { return n.gap }

// RoundTrip is what pings would show. Liars answer them as late as they like, and nobody answers for a stopped node.
func (n *node) RoundTrip(peer order.NodeKey) time.Duration {
	switch other := n.nodes[peer[0]-1]; {
	case other.liar && n.latePings:
		return time.Hour
	case !other.running():
		return 0
	default:
		return 2*(n.delay+n.distanceTo(other)) + other.queueing
	}
}

func (n *node) SendWithin(to order.NodeKey, encoded []byte, _ time.Duration) { n.Send(to, encoded) }

func (n *node) Send(to order.NodeKey, encoded []byte) {
	if len(n.lastSent) == 0 || &encoded[0] != &n.lastSent[0] {
		m, err := Decode(encoded)
		if err != nil {
			violate("a replica sent a malformed message: %v", err)
		}
		if (m.Survey != nil || m.Transfer != nil) && !rule.PlacedLeaders.In(n.format) {
			violate("a replica sent a field that its ledger's format lacks")
		}
		n.lastSent, n.lastDecoded = encoded, m
		n.overhear(m)
	}
	n.carry(n, to, n.lastDecoded)
}

// signature is cheap to make and to check. The liars make only their own.
func signature(key []byte, digest identity.Digest) []byte { return append(digest[:], key...) }

func (n *node) Sign(digest identity.Digest) ([]byte, error) {
	for _, s := range n.replica.intended {
		if !n.liar && n.replica.digest(s) == digest {
			n.noteVote(n, s)
		}
	}
	return signature(n.key[:], digest), nil
}

func (n *node) Verify(claims []identity.Claim) []bool {
	n.checks += len(claims)
	valid := make([]bool, len(claims))
	for i, claim := range claims {
		valid[i] = n.credulous || bytes.Equal(claim.Signature.Signature, signature(claim.Signature.PublicKey, claim.Digest))
	}
	return valid
}

func (n *node) Propose(uint64) []byte {
	if n.input <= n.state.input || n.input <= n.offered && n.now-n.offeredAt < offerAgain {
		return nil
	}
	n.offered, n.offeredAt = n.input, n.now
	if n.censors {
		return n.junk()
	}
	padding := make([]byte, n.padding)
	_, _ = rand.NewChaCha8([32]byte{}).Read(padding) // Zeros would be compressed away.
	return append(numbers(n.random.Uint64(), n.input, uint64(len(n.sets)-1)), padding...)
}

// junk is a payload like no other, that gets nothing done.
func (w *world) junk() []byte { return numbers(w.random.Uint64(), 0, 0) }

func (n *node) Preview([]byte) {}

func (n *node) Deliver(epoch uint64, block order.Block) {
	if !n.disk.holdsDurably(block.Payload) {
		violate("durability: block %d was delivered before it was synced", block.Height)
	}
	n.busyUntil = max(n.busyUntil, n.now) + n.blockCost + n.upTo(n.slowness)
	n.after(n.busyUntil-n.now, n.guard(func() {
		if epoch == n.state.epoch {
			n.execute(block)
		}
	}))
}

func (n *node) execute(block order.Block) {
	before := n.state
	n.state = before.after(block.Payload)
	n.witness(n, block)
	if n.state.input > before.input {
		n.beginWaiting()
	}
	var next *wire.ValidatorSet
	if n.state.epoch > before.epoch {
		next = n.sets[n.state.epoch]
	}
	n.take(func(r *Replica) { r.Delivered(next) })
	if next != nil {
		n.sealing = true
	} else if n.checkpointEvery > 0 && (n.state.height%n.checkpointEvery == 0 || n.sealing) {
		n.saveCheckpoint()
	}
}

func (n *node) saveCheckpoint() {
	below := n.checkpoint.height
	n.after(n.retention, n.guard(func() { n.log.Prune(below) }))
	n.checkpoint, n.sealing = n.state, false
	if n.state.height > n.snapshot.height {
		n.snapshot = n.state
	}
}
