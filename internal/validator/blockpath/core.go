package blockpath

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/budget"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/wire"
)

// core is what all the parts of a Machine share: the time, the ledger as of its last block, who leads, the pace, and the output
// that is being gathered.
type core struct {
	Config
	name string
	now  time.Time
	out  Output

	view *ledger.View
	// seat is -1 without one, and leader is -1 until the engine has named one.
	seat, leader int
	caughtUp     bool
	// catchingUp is set from when the engine is found catching up until the first block after that.
	catchingUp bool
	// behind is how many blocks after the last were known to be final. An observer may have caught up long ago, and lag again.
	behind uint64
	// payer is the peer whose message is being handled, if any.
	payer mesh.Key

	pool *pool.Pool
	pace pace
	// warnings are those of the present leader that are in force, or that no block has borne out, largest first.
	warnings []warning
}

// stretch is the gap without its upper limit, or more while a large block is on its way.
func (c *core) stretch() time.Duration {
	stretch := c.pace.usualStretch()
	for _, w := range c.warnings {
		if c.now.Before(w.until) {
			stretch = max(stretch, w.stretch())
		}
	}
	return stretch
}

// patience is how long one step through an honest leader may take before the slow path begins.
func (c *core) patience() time.Duration {
	return leastPatience + 3*(c.stretch()+c.pace.trip) + 2*c.pace.effort
}

// lull is the longest that an honest leader leaves between two blocks while it has inputs.
func (c *core) lull() time.Duration {
	return leastPatience/4 + 2*(c.stretch()+c.pace.trip+c.pace.effort)
}

// due reports whether a time has come. If it has not, the machine is advanced again when it does.
func (c *core) due(at time.Time) bool {
	if !c.now.Before(at) {
		return true
	}
	if c.out.Next.IsZero() || at.Before(c.out.Next) {
		c.out.Next = at
	}
	return false
}

// after returns a time to come, at which the machine is advanced again.
func (c *core) after(wait time.Duration) time.Time {
	at := c.now.Add(wait)
	c.due(at)
	return at
}

// start begins a Task. Only finish may touch the machine's state.
func (c *core) start(run, finish func()) {
	c.out.Tasks = append(c.out.Tasks, Task{run, finish, c.payer})
}

func (c *core) fail(err error) { c.out.Err = cmp.Or(c.out.Err, err) }

func (c *core) leads() bool { return c.seat >= 0 && c.seat == c.leader }

// toLeader returns the leader's key, or nothing if that is this validator's own or unknown.
func (c *core) toLeader() []mesh.Key {
	if c.leader < 0 || c.leads() {
		return nil
	}
	return []mesh.Key{keyOf(c.view.Validators, c.leader)}
}

func (c *core) isLeader(key mesh.Key) bool {
	return c.leader >= 0 && key == keyOf(c.view.Validators, c.leader)
}

func (c *core) tripToLeader() time.Duration { return c.RoundTrip(keyOf(c.view.Validators, c.leader)) }

func (c *core) otherSeats() []mesh.Key { return c.others(c.view.Validators.GetValidators()) }

func (c *core) others(validators []*wire.Validator) []mesh.Key {
	keys := make([]mesh.Key, 0, len(validators))
	for _, validator := range validators {
		if key := mesh.Key(validator.GetNodeKey()); key != c.Self && !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

func (c *core) send(to []mesh.Key, channel mesh.Channel, message proto.Message) {
	c.sendWithin(0, to, channel, message)
}

// sendWithin lets a message wait for another to the same validator.
func (c *core) sendWithin(within time.Duration, to []mesh.Key, channel mesh.Channel, message proto.Message) {
	if len(to) == 0 {
		return
	}
	encoded := c.encode(message)
	c.bill(budget.Sent(len(encoded)) * budget.Cost(len(to)))
	for _, key := range to {
		c.out.Sends = append(c.out.Sends, mesh.Message{To: key, Channel: channel, Bytes: encoded, Within: within})
	}
}

// encode has each notice name the ledger's cut.
func (c *core) encode(message proto.Message) []byte {
	if notice, ok := message.(*nodepb.Notice); ok {
		notice.Cut = c.view.SignedCut
	}
	return encode(message)
}

func (c *core) beginWait() pool.Wait { return pool.Wait{Since: c.now, Height: c.view.Height} }

func (c *core) observe(phase string, took time.Duration) {
	if c.Observe != nil {
		c.Observe(phase, took)
	}
}

// bill charges the peer whose message is being handled.
func (c *core) bill(cost budget.Cost) {
	if c.payer != (mesh.Key{}) {
		c.Budget.Charge(c.payer, cost)
	}
}

// shun fines a validator that has sent something which no honest one would, so that it is not heard for a while.
func (c *core) shun(validator mesh.Peer, err error) {
	if !c.Budget.Owes(validator.Key) {
		c.Log.Warn("a validator sent something that does not check out", "from", validator.Name, "error", err)
		c.Budget.Charge(validator.Key, budget.Forgery)
	}
}

func encode(message proto.Message) []byte {
	encoded, err := message.(interface{ MarshalVT() ([]byte, error) }).MarshalVT()
	if err != nil {
		panic(err) // Generated encoders do not fail.
	}
	return encoded
}

// keyOf returns a key that is nobody's if the set has no such seat, as when it has just lost the seat that led.
func keyOf(set *wire.ValidatorSet, seat int) mesh.Key {
	if seat < 0 || seat >= set.Seats() {
		return mesh.Key{}
	}
	return mesh.Key(set.GetValidators()[seat].GetNodeKey())
}
