// Package inmemory runs a workload on one replica of each ledger, without real signatures, disks or sockets. It is for
// measuring what the ledgers themselves cost.
package inmemory

import (
	"encoding/json"
	"fmt"
	"iter"
	"slices"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/harbourline"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/scenario/workload"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// usualBlockMs is the time between two blocks of a ledger, in a run that New prepares.
const usualBlockMs = 25

// Run is a workload's ledgers, and its calls, signed and sorted into blocks.
type Run struct {
	Ledgers []*testbed.Ledger
	// Calls is how many there are in all.
	Calls int

	unsent         map[slot][][]byte
	round, blockMs int64
}

type slot struct {
	round  int64
	ledger string
}

// New prepares a run of a mix that has no reads.
func New(mix workload.Mix) (*Run, error) {
	load, err := mix.Generate()
	if err != nil {
		return nil, err
	}
	return Prepare(ConfigOf(load.Genesis), load.Lines, usualBlockMs)
}

// Prepare prepares a run of the calls among some lines.
func Prepare(config testbed.Config, lines iter.Seq2[*workload.Line, error], blockMs int64) (r *Run, err error) {
	r = &Run{unsent: map[slot][][]byte{}, blockMs: blockMs}
	for line, err := range lines {
		if err != nil {
			return nil, err
		}
		if line.Call == "" {
			continue
		}
		at := slot{int64(line.AtMs) / blockMs, workload.LedgerOf(line.Call)}
		r.unsent[at] = append(r.unsent[at], signLine(line, 1))
		r.Calls++
	}
	r.Ledgers, err = testbed.New(config)
	return r, err
}

func signLine(line *workload.Line, attempt uint32) []byte {
	call := &wire.Call{Method: line.Call, Args: line.Args, Signers: line.Signers, Id: line.ID}
	call.ExpiresMs = testbed.StartMs + 3600_000
	return testbed.SignCall(call, attempt)
}

// ConfigOf returns the scenario's ledgers, with a first state.
func ConfigOf(genesis workload.Genesis) testbed.Config {
	config := testbed.Config{Members: workload.Members}
	for _, name := range genesis.Ledgers() {
		other := func(d contract.Definition) bool { return d.Name != harbourline.ContractOf(name) }
		each := testbed.LedgerConfig{Name: name, State: map[string][]byte{}}
		each.Contracts = slices.DeleteFunc(harbourline.Contracts(), other)
		for key := range genesis.Keys(name) {
			each.State[strings.TrimPrefix(key, name+"/")], _ = json.Marshal(genesis.Value(key))
		}
		config.Ledgers = append(config.Ledgers, each)
	}
	return config
}

// NextPayloads returns the next block of each ledger, with all that the others have sent to it.
func (r *Run) NextPayloads() []*wire.Payload {
	payloads := make([]*wire.Payload, len(r.Ledgers))
	for i, l := range r.Ledgers {
		at := slot{r.round, l.Name}
		payloads[i] = &wire.Payload{
			Readings: l.Readings(testbed.StartMs + r.round*r.blockMs), Calls: r.unsent[at], Deliveries: l.Undelivered(r.Ledgers),
		}
		delete(r.unsent, at)
	}
	r.round++
	return payloads
}

// AllSent reports whether every call has been in a payload.
func (r *Run) AllSent() bool { return len(r.unsent) == 0 }

// Finish passes blocks to execute until every call has an outcome. A refusal is an error, since nothing retries it.
func (r *Run) Finish(execute func(*testbed.Ledger, *wire.Payload) (*ledger.Result, error)) error {
	for unanswered := r.Calls; unanswered > 0; {
		payloads := r.NextPayloads()
		for i, l := range r.Ledgers {
			result, err := execute(l, payloads[i])
			if err != nil {
				return err
			}
			for _, leaf := range result.Leaves {
				if outcome := leaf.GetOutcome(); outcome != nil {
					unanswered--
					if contract.Retryable(outcome.GetFault().GetCode()) {
						return fmt.Errorf("a call was refused: %v", outcome)
					}
				}
			}
		}
	}
	return nil
}
