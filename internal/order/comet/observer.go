package comet

import (
	"fmt"
	"io"
	"reflect"
	"strings"

	"github.com/cometbft/cometbft/consensus"
	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmtlog "github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/types"
)

// observer is the state machine's write-ahead log and its logger, through which the instance learns of new rounds and
// of a panic. It stores nothing: the signer's record takes the place of a replay.
type observer struct {
	*instance
	statistics reflect.Value
}

// observe reaches two private fields of consensus.State, which only CometBFT's own reactor can get at. One is the log,
// which would otherwise be a file that is synced nine times a block. The other is a queue of statistics, which blocks
// the state machine once it is full.
func observe(in *instance) {
	o := observer{in, privateField(in.machine, "statsMsgQueue")}
	privateField(in.machine, "wal").Set(reflect.ValueOf(o))
	in.machine.SetLogger(o)
}

func privateField(machine *consensus.State, name string) reflect.Value {
	field := reflect.ValueOf(machine).Elem().FieldByName(name)
	return reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem()
}

// Write precedes every input, each of which queues at most one statistic.
func (o observer) Write(message consensus.WALMessage) error {
	o.statistics.TryRecv()
	step, stepped := message.(types.EventDataRoundState)
	if stepped && step.Step != cstypes.RoundStepNewHeight.String() {
		o.tuneRound(step.Round + 1)
	}
	if stepped && step.Round > o.round.Load() {
		o.round.Store(step.Round)
		o.newRound.raise()
	}
	return nil
}

func (o observer) WriteSync(message consensus.WALMessage) error { return o.Write(message) }

func (observer) SearchForEndHeight(int64, *consensus.WALSearchOptions) (io.ReadCloser, bool, error) {
	return nil, false, nil
}

func (observer) FlushAndSync() error { return nil }
func (observer) Start() error        { return nil }
func (observer) Stop() error         { return nil }
func (observer) Wait()               {}

// Error passes over what a lying peer can cause, which is everything but the report of a panic.
func (o observer) Error(message string, details ...any) {
	if strings.HasPrefix(message, "CONSENSUS FAILURE") {
		o.fail(fmt.Errorf("CometBFT panicked at height %d: %v", o.height, details))
	}
}

func (observer) Debug(string, ...any)        {}
func (observer) Info(string, ...any)         {}
func (o observer) With(...any) cmtlog.Logger { return o }
