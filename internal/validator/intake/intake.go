// Package intake gathers what goes into a ledger's blocks, and says when there should be one.
//
// Clients' requests and clock readings are sent to the leader, which proposes them with the relay's deliveries. The
// other validators keep what they have sent until they see it in a block, and complain if they never do.
package intake

import (
	"bytes"
	"cmp"
	"context"
	"crypto"
	"log/slog"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/internal/validator/throttle"
	"harbourline.example/calltree/wire"
)

const (
	// tickEvery is how often an active validator reads its clock and reviews what is waiting.
	tickEvery = 40 * time.Millisecond
	// activeFor is how long it stays active after the last input. A heartbeat is none.
	activeFor = limits.StallMs * time.Millisecond
)

// Engine is what an Intake needs of an order.Engine. The Intake holds no lock while it calls these.
type Engine interface {
	Wake()
	Complain()
	Leader() int
	CaughtUp() bool
}

// Deliveries is what an Intake needs of the relay.
type Deliveries interface {
	Pending() bool
	Take(budgetBytes int) []*wire.Delivery
	Reoffer()
}

// Config sets up an Intake.
type Config struct {
	Consortium []byte
	Ledger     string
	Self       mesh.Key
	Key        crypto.Signer
	Verifier   ledger.Verifier
	Network    mesh.Sender
	Engine     Engine
	Deliveries Deliveries
	// Clock is the time that this validator reports. Waits are measured by the monotonic clock instead.
	Clock func() time.Time
	// BlockInterval is the least time between two proposals.
	BlockInterval time.Duration
	Log           *slog.Logger
}

// Intake is one validator's inputs. Its methods are safe for concurrent use.
type Intake struct {
	Config
	roused chan struct{}
	// These wake the engine when the time between proposals has passed, the ledger's timer has come, and a heartbeat is due.
	pacer, alarm, heartbeat *time.Timer

	mu        sync.Mutex
	view      *ledger.View
	leader    int
	pool      *pool.Pool
	clock     clock
	admission admission
	skews     map[string]skew
	// due is when a block is needed though there may be nothing to put in it. It is zero if never.
	due time.Time
	// introduced is set once a block has been executed at the tip, whose certificate other ledgers can be shown.
	introduced bool
	// The newcomer's reading and the old epoch's last certificate are the two inputs of a rotation.
	newcomer *wire.Reading
	handover *wire.Certificate
	rotating pool.Wait

	pace       pace
	proposals  []proposal // not yet delivered, oldest first
	proposedAt time.Time
	activeAt   time.Time
	ticking    bool
}

// New returns an Intake for a ledger that has just been created or restored.
func New(config Config, view *ledger.View) *Intake {
	in := &Intake{
		Config: config, roused: make(chan struct{}, 1),
		view: view, leader: -1, pool: pool.New(view.Height), admission: newAdmission(), skews: map[string]skew{},
	}
	in.Log = cmp.Or(in.Log, slog.Default())
	in.pacer, in.alarm, in.heartbeat = in.newTimer(), in.newTimer(), in.newTimer()
	return in
}

func (in *Intake) newTimer() *time.Timer {
	timer := time.AfterFunc(time.Hour, func() { in.step(func(time.Time) {}) })
	timer.Stop()
	return timer
}

// Run sends clock readings and watches the leader while there is work, until the context ends or signing fails.
func (in *Intake) Run(ctx context.Context) error {
	defer in.pacer.Stop()
	defer in.alarm.Stop()
	defer in.heartbeat.Stop()
	ticker := time.NewTicker(tickEvery)
	defer ticker.Stop()
	for {
		active, err := in.tick()
		if err != nil {
			return err
		}
		if !active {
			ticker.Stop()
		}
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		case <-in.roused:
			ticker.Reset(tickEvery)
		}
	}
}

func (in *Intake) tick() (active bool, err error) {
	if in.rest() {
		return false, nil
	}
	reading, err := in.read()
	if err != nil {
		return false, err
	}
	caughtUp := in.Engine.CaughtUp()
	var censored bool
	in.step(func(now time.Time) {
		in.report(now, reading, caughtUp)
		in.judge(now, caughtUp)
		censored = in.review(now)
		height := in.view.Height
		censored = caughtUp && (censored || in.clock.unseen.Censored(now, height) || in.rotating.Censored(now, height))
	})
	if censored {
		in.Engine.Complain()
	}
	return true, nil
}

// rest ends the ticks if there is nothing to do, and reports whether it did.
func (in *Intake) rest() bool {
	now := time.Now()
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.ticking = !in.introduced || in.isNewcomer() || now.Sub(in.activeAt) < activeFor || in.urgent(now); !in.ticking {
		in.clock.unseen = pool.Wait{}
	}
	return !in.ticking
}

// step makes a change under the lock, with the leader up to date, and wakes the engine if a block is wanted.
func (in *Intake) step(change func(now time.Time)) {
	leader := in.Engine.Leader()
	now := time.Now()
	in.mu.Lock()
	lost := leader != in.leader
	if lost {
		in.follow(now, leader)
	}
	change(now)
	wanted := in.pool.Len() > 0 || in.expectsBlock(now)
	if in.pool.Len() > 0 {
		in.rouse(now)
	} else if in.urgent(now) {
		in.startTicking()
	}
	in.mu.Unlock()
	if lost {
		in.Deliveries.Reoffer()
	}
	if wanted || in.Deliveries.Pending() {
		in.Engine.Wake()
	}
}

// urgent reports whether a block is needed for something other than a request or a delivery.
func (in *Intake) urgent(now time.Time) bool {
	return in.isDue(now) || in.wantsHeartbeat(now)
}

func (in *Intake) isDue(now time.Time) bool {
	return !in.due.IsZero() && !now.Before(in.due) || in.newcomer != nil || in.handover != nil
}

// expectsBlock reports whether the engine should hear of an urgent block, which it need not while one is on its way.
func (in *Intake) expectsBlock(now time.Time) bool {
	if in.leader == in.seat(in.Self) {
		return in.urgent(now) && len(in.proposals) == 0
	}
	return in.isDue(now) || in.wantsHeartbeat(now.Add(-heartbeatGrace))
}

func (in *Intake) rouse(now time.Time) {
	in.activeAt = now
	in.startTicking()
}

func (in *Intake) startTicking() {
	if !in.ticking {
		in.ticking = true
		select {
		case in.roused <- struct{}{}:
		default:
		}
	}
}

// follow gives a new leader everything that is waiting, and a fresh start.
func (in *Intake) follow(now time.Time, leader int) {
	in.leader, in.proposals = leader, nil
	in.pool.Reoffer()
	in.pool.NewLeader(now)
	in.admission.eachThrottle((*throttle.Throttle).NewLeader)
	in.clock.unseen, in.rotating = pool.Wait{}, pool.Wait{}
	in.forward(in.pool.Waiting(), in.toLeader())
}

// Executed follows the ledger through one block, which took this much CPU time.
func (in *Intake) Executed(payload []byte, block *ledger.Block, result *ledger.Result, work time.Duration) {
	caughtUp := in.Engine.CaughtUp()
	var lost bool
	in.step(func(now time.Time) {
		view := result.View
		replaced := in.view.Validators.GetEpoch() != view.Validators.GetEpoch()
		in.pool.Delivered(view.Height, executedRequests(block, result))
		in.admission.executed(now, len(block.Calls), in.view, result, in.pool.Calls())
		if back := in.view.TimeMs - view.TimeMs; back > 0 && caughtUp {
			in.Log.Warn("the ledger's time has been set back, because its validators' clocks had been ahead",
				"by", time.Duration(back)*time.Millisecond, "height", view.Height)
		}
		if caughtUp {
			in.noteSkews(now, view)
		}
		in.view, in.introduced = view, in.introduced || caughtUp
		if len(block.Calls)+len(block.Queries)+len(block.Decrees)+len(block.Deliveries) > 0 || view.WakeAtMs != 0 {
			in.rouse(now)
		}
		in.followClock(now, block.Readings, result.Skipped)
		in.heartbeat.Reset(in.clock.heartbeatAt().Sub(now))
		if lost = in.settle(now, payload, work) || result.Skipped || replaced; lost {
			in.proposals = nil
			in.pool.Reoffer()
		}
		if replaced {
			in.follow(now, in.leader)
		}
		in.followRotation(now)
		in.due = time.Time{}
		switch view.WakeAtMs {
		case 0:
		case view.TimeMs:
			in.due = now // The block has left work over.
		default:
			// The readings in a block are up to a tick old.
			in.due = now.Add(time.Duration(view.WakeAtMs-view.TimeMs)*time.Millisecond + tickEvery)
			in.alarm.Reset(in.due.Sub(now))
		}
	})
	if lost {
		in.Deliveries.Reoffer()
	}
}

func executedRequests(block *ledger.Block, result *ledger.Result) [][]byte {
	if result.Skipped {
		return nil
	}
	raws := make([][]byte, 0, len(block.Calls)+len(block.Queries)+len(block.Decrees))
	for _, call := range block.Calls {
		raws = append(raws, call.Raw)
	}
	for _, query := range block.Queries {
		raws = append(raws, query.Raw)
	}
	for _, decree := range block.Decrees {
		raws = append(raws, decree.Raw)
	}
	return raws
}

// Certified shows each certified header, since the last of an epoch must go into the log.
func (in *Intake) Certified(header *wire.Header, certificate *wire.Certificate) {
	if header.GetNext() != nil {
		in.step(func(now time.Time) {
			in.handover = certificate
			in.followRotation(now)
		})
	}
}

// followRotation drops the inputs of a rotation once they have done their work, and times the leader until then.
func (in *Intake) followRotation(now time.Time) {
	if !bytes.Equal(in.newcomer.GetSignature().GetPublicKey(), in.view.Rotation.GetNewcomer().GetNodeKey()) {
		in.newcomer = nil
	}
	if !bytes.Equal(in.handover.GetHeader(), in.view.Unsealed) {
		in.handover = nil
	}
	if in.newcomer == nil && in.handover == nil {
		in.rotating = pool.Wait{}
	} else if in.rotating.Since.IsZero() {
		in.rotating = pool.Wait{Since: now, Height: in.view.Height}
	}
}

func (in *Intake) isNewcomer() bool {
	return bytes.Equal(in.view.Rotation.GetNewcomer().GetNodeKey(), in.Self[:])
}

// others returns the keys of the other seats.
func (in *Intake) others() (keys []mesh.Key) {
	for _, validator := range in.view.Validators.GetValidators() {
		if key := mesh.Key(validator.GetNodeKey()); key != in.Self {
			keys = append(keys, key)
		}
	}
	return keys
}

// toLeader returns the leader's key, or nothing if that is this validator's own or unknown.
func (in *Intake) toLeader() []mesh.Key {
	if in.leader < 0 || in.leader == in.seat(in.Self) {
		return nil
	}
	return []mesh.Key{mesh.Key(in.view.Validators.GetValidators()[in.leader].GetNodeKey())}
}

func (in *Intake) seat(key mesh.Key) int {
	return in.view.Validators.Seat(key[:])
}

func (in *Intake) send(to []mesh.Key, channel mesh.Channel, message proto.Message) {
	if len(to) == 0 {
		return
	}
	encoded, _ := proto.Marshal(message) // It has no strings, which alone can make this fail.
	for _, key := range to {
		in.Network.Send(key, channel, encoded)
	}
}
