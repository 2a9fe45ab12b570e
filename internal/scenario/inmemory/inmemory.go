// Package inmemory runs a workload on one replica of each ledger, without real signatures, disks or sockets. It is for
// measuring what the ledgers themselves cost.
package inmemory

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/harbourline"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/scenario/workload"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// blockMs is the time between two blocks of a ledger.
const blockMs = 25

// Run is a workload's ledgers, and its calls, signed and sorted into blocks.
type Run struct {
	ledgers    []*testbed.Ledger
	calls      map[slot][][]byte
	unanswered int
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
	r := &Run{calls: map[slot][][]byte{}}
	for line, err := range load.Lines {
		if err != nil {
			return nil, err
		}
		call := &wire.Call{Method: line.Call, Args: line.Args, Signers: line.Signers, Id: line.ID}
		call.ExpiresMs = testbed.StartMs + 3600_000
		at := slot{int64(line.AtMs) / blockMs, workload.LedgerOf(line.Call)}
		r.calls[at] = append(r.calls[at], testbed.SignCall(call, 1))
		r.unanswered++
	}
	r.ledgers, err = testbed.New(configOf(load.Genesis))
	return r, err
}

func configOf(genesis workload.Genesis) testbed.Config {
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

// Finish passes blocks to execute until every call has an outcome. A refusal is an error, since nothing retries it.
func (r *Run) Finish(execute func(*testbed.Ledger, *wire.Payload) (*ledger.Result, error)) error {
	for round := int64(0); r.unanswered > 0; round++ {
		payloads := make([]*wire.Payload, len(r.ledgers))
		for i, l := range r.ledgers {
			payloads[i] = &wire.Payload{Readings: l.Readings(testbed.StartMs + round*blockMs), Calls: r.calls[slot{round, l.Name}]}
			payloads[i].Deliveries = l.Undelivered(r.ledgers)
		}
		for i, l := range r.ledgers {
			result, err := execute(l, payloads[i])
			if err != nil {
				return err
			}
			for _, leaf := range result.Leaves {
				if outcome := leaf.GetOutcome(); outcome != nil {
					if r.unanswered--; contract.Retryable(outcome.GetFault().GetCode()) {
						return fmt.Errorf("a call was refused: %v", outcome)
					}
				}
			}
		}
	}
	return nil
}
