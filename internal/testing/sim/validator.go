package sim

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/simplex/blocklog"
	"harbourline.example/calltree/internal/order/simplex/replica"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

const (
	// logFileBytes is small, so that logs are really pruned.
	logFileBytes = 16 << 10
	// outdatedMs is the longest that a real validator stays in an old epoch.
	outdatedMs = 6000
)

// validator is one machine of a committee, and the host of its replica.
type validator struct {
	committee *committee
	key       order.NodeKey
	disk      *vfs.MemFS
	// checkpoint is the height from which it restarts.
	checkpoint uint64
	retired    bool
	process
}

// process is what a crash loses.
type process struct {
	replica  *replica.Replica
	log      *blocklog.Log
	epoch    uint64
	watching bool
	// stepMs is when the replica is next advanced, or zero.
	stepMs int64
}

func (v *validator) wipe() { v.disk, v.checkpoint = vfs.NewCrashableMem(), v.committee.snapshot }

func (v *validator) cutPower() { v.disk, v.process = v.disk.CrashClone(vfs.CrashCloneCfg{}), process{} }

func (v *validator) start() {
	if v.replica != nil || v.retired {
		return
	}
	c := v.committee
	set := c.chain[v.checkpoint].next
	log, err := blocklog.Open(blocklog.Config{FS: v.disk, FileBytes: logFileBytes, Checkpoint: v.checkpoint})
	must(err)
	v.process = process{log: log, epoch: set.Epoch}
	v.replica, err = replica.New(replica.Config{
		Consortium: testbed.Consortium, Height: v.checkpoint, Validators: set,
		Self: v.key, Nonce: c.world.Uint64() | 1, Log: log, Host: v,
	})
	must(err)
	for _, peer := range c.validators {
		if peer != v && peer.replica != nil {
			peer.take(func() { peer.replica.Connected(v.key) })
			v.replica.Connected(peer.key)
		}
	}
	v.stepAfter(0)
}

func (v *validator) fetchSnapshot() {
	v.committee.world.tally["snapshots"]++
	v.cutPower()
	v.checkpoint = max(v.checkpoint, v.committee.snapshot)
	v.committee.world.after(remindMs, v.start)
}

// watchEpoch gives up on an old epoch, as a real validator does, since the peers that it knows may all have left.
func (v *validator) watchEpoch() {
	c, epoch := v.committee, v.epoch
	if v.watching || epoch >= c.chain[c.snapshot].next.Epoch {
		return
	}
	v.watching = true
	v.later(outdatedMs, func() {
		if v.watching = false; v.epoch == epoch {
			v.fetchSnapshot()
		}
	})
}

// take gives the replica an input, if it is running.
func (v *validator) take(input func()) {
	if v.replica != nil {
		input()
		v.stepAfter(0)
	}
}

// later schedules something that lapses if the present process ends first.
func (v *validator) later(delayMs int64, do func()) {
	if running := v.replica; running != nil {
		v.committee.world.after(delayMs, func() {
			if v.replica == running {
				do()
			}
		})
	}
}

func (v *validator) stepAfter(delayMs int64) {
	stepMs := v.committee.world.nowMs + delayMs
	if v.stepMs != 0 && v.stepMs <= stepMs {
		return
	}
	v.stepMs = stepMs
	v.later(delayMs, func() {
		if v.stepMs == stepMs {
			v.stepMs = 0
			v.step()
		}
	})
}

func (v *validator) step() {
	v.watchEpoch()
	next, err := v.replica.Advance()
	if errors.Is(err, order.ErrBehind) {
		v.fetchSnapshot()
		return
	}
	if must(err); next != 0 {
		v.stepAfter((next - v.Now()).Milliseconds() + 1)
	}
}

func (v *validator) Now() time.Duration {
	return time.Duration(v.committee.world.nowMs-testbed.StartMs+1) * time.Millisecond
}

func (v *validator) Send(to order.NodeKey, encoded []byte) {
	message, err := replica.Decode(encoded)
	must(err)
	if peer := v.committee.find(&wire.Validator{NodeKey: to[:]}); peer != nil {
		peer.later(v.committee.delayMs, func() { peer.take(func() { peer.replica.Receive(v.key, message) }) })
	}
}

func (v *validator) Sign(digest identity.Digest) ([]byte, error) {
	return testbed.Key(v.key[:]).Sign(nil, digest[:], nil)
}

func (v *validator) Verify(claims []identity.Claim) []bool {
	return testbed.Verifier{}.Signatures(claims)
}
func (v *validator) Propose() []byte { return v.committee.nextPayload() }
func (v *validator) Preview([]byte)  {}

func (v *validator) Deliver(epoch uint64, block order.Block) {
	v.later(1, func() {
		if epoch != v.epoch {
			return
		}
		executed := v.committee.deliver(block)
		if executed.checkpoint {
			v.log.Prune(v.checkpoint)
			v.checkpoint = block.Height
		}
		var next *wire.ValidatorSet
		if executed.next.Epoch != epoch {
			next, v.epoch = executed.next, executed.next.Epoch
		}
		v.take(func() { v.replica.Delivered(next) })
	})
}
