package ledger

import (
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
)

// sideRun is a host that changes and holds nothing, for a forecast. It gives up on a method that makes a call, uses a balance or
// changes a second existing record. Such a method may well fail, and a reader could see one of its records without the other.
type sideRun struct {
	facts
	state *state
	base  string
	// own has the record that the method waits for, and those that it has made.
	own             map[string]hold.Value
	operations      int
	gaveUp, reading bool
}

// facts is the part of a host that touches no state.
type facts interface {
	contract.Meter
	Ledger() string
	ID() string
	RawID() string
	Signers() []string
	Caller() string
	TimeMs() int64
	Firing() (contract.Firing, bool)
	Follows(rule.Rule) bool
}

// run returns what a method leaves in a record, or nil if that is not known.
func (r *sideRun) run(method contract.Handler, args []byte, key string, found hold.Value) (left hold.Value) {
	defer func() {
		if !r.reading { // A store that fails must stop the node. For anything else, the real run will say why.
			_ = recover()
		}
	}()
	r.own = map[string]hold.Value{key: found}
	method.Run(r, args)
	if r.gaveUp {
		return nil
	}
	return r.own[key]
}

// OnTheSide lets a test's contract tell such a run from a real one.
func (*sideRun) OnTheSide() {}

func (r *sideRun) giveUp() {
	r.gaveUp = true
	panic(unwinding{})
}

func (r *sideRun) pay(bytes int) {
	r.Spend(operationSteps + bytes/bytesPerStep)
	r.operations++
	if r.operations > limits.ForecastOperations {
		r.giveUp()
	}
}

func (r *sideRun) Get(key string, lock contract.Lock) []byte {
	value, own := r.own[r.base+key]
	if !own {
		r.reading = true
		value = r.state.store.Get(r.base + key)
		r.reading = false
	}
	r.pay(len(key) + len(value))
	if lock == contract.ForUpdate && !own && value != nil {
		r.giveUp()
	}
	return value.JSON()
}

func (r *sideRun) Put(key string, value []byte) {
	r.Get(key, contract.ForUpdate)
	r.pay(len(value))
	if len(value) == 0 || len(value) > limits.ValueBytes {
		r.giveUp()
	}
	r.own[r.base+key] = hold.Record(value)
}

func (*sideRun) Replaying() bool                             { return false }
func (r *sideRun) Emit(_ string, data []byte)                { r.pay(len(data)) }
func (r *sideRun) EmitTo(_ []string, _ string, data []byte)  { r.pay(len(data)) }
func (r *sideRun) Append(_ string, entry []byte)             { r.pay(len(entry)) }
func (r *sideRun) Delete(string)                             { r.giveUp() }
func (r *sideRun) Scan(string, string, int) []contract.Entry { r.giveUp(); return nil }
func (r *sideRun) Open(string) bool                          { r.giveUp(); return false }
func (r *sideRun) Add(string, int64)                         { r.giveUp() }
func (r *sideRun) Balance(string) (amount int64, found bool) { r.giveUp(); return 0, false }
func (r *sideRun) Start(string, []byte) int                  { r.giveUp(); return 0 }
func (r *sideRun) Wait(int) []byte                           { r.giveUp(); return nil }
func (r *sideRun) Forward(string, []byte, []byte)            { r.giveUp() }
func (r *sideRun) Reject(string, string)                     { r.giveUp() }

func (r *sideRun) Schedule(string, int64, string, []byte, string, []string) { r.giveUp() }
func (r *sideRun) Unschedule(string)                                        { r.giveUp() }
func (r *sideRun) Scheduled(string) (atMs int64, found bool)                { r.giveUp(); return 0, false }
