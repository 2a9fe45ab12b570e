package judge

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/tools/promises/record"
	"harbourline.example/calltree/wire"
)

// checkReceipts verifies all that the SDK presented as certified, and that each ledger's headers form one line.
func (j *judge) checkReceipts() {
	v, err := newVerifier(j.Genesis, j.Cuts)
	if err != nil {
		j.fail(record.Certified, "the genesis: %v", err)
		return
	}
	entries := slices.Concat(j.History, j.MemberHistory, j.Followed, j.Observed)
	for _, answer := range j.Answers {
		entries = append(entries, record.Entry{Receipt: answer})
	}
	for _, call := range j.Calls {
		for _, send := range call.Sends {
			if send.Outcome != nil {
				entries = append(entries, record.Entry{Outcome: send.Outcome, Receipt: send.Receipt})
			}
		}
	}
	headers, errs := make([]*wire.Header, len(entries)), make([]error, len(entries))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, entry := range entries {
		group.Go(func() error {
			headers[i], errs[i] = v.proven(entry)
			return nil
		})
	}
	_ = group.Wait()

	// Heights are used again after a cut.
	type line struct {
		ledger string
		cuts   uint32
	}
	chains := map[line]map[uint64]*wire.Header{}
	for i, header := range headers {
		if errs[i] != nil {
			j.fail(record.Certified, "%v: %v%v", errs[i], entries[i].Outcome, entries[i].Event)
			continue
		}
		j.Receipts++
		on := line{header.Ledger, header.Cuts}
		if chains[on] == nil {
			chains[on] = map[uint64]*wire.Header{}
		}
		if other := chains[on][header.Height]; other != nil && !proto.Equal(other, header) {
			j.fail(record.Durable, "%s certified two blocks at height %d", header.Ledger, header.Height)
		}
		chains[on][header.Height] = header
	}
	for on, chain := range chains {
		if seats, known := v.sizes.Load(epoch{on.ledger, j.checkChain(chain)}); known {
			j.mostSeats = max(j.mostSeats, seats.(int))
		}
	}
}

func (v *verifier) proven(entry record.Entry) (*wire.Header, error) {
	header, leaf, err := v.open(entry.Receipt)
	switch {
	case err != nil:
		return nil, err
	case !sameOutcome(leaf.GetOutcome(), entry.Outcome) || !proto.Equal(leaf.GetEvent(), entry.Event):
		return nil, errors.New("the receipt proves something else")
	case header.Cuts > 0 && entry.Outcome.GetMethod() == "" && slices.Contains(entry.Outcome.GetDroppedBy(), header.Ledger):
		// A root that has lost a commit learns only its id from its peers.
	case entry.Outcome != nil && !strings.HasPrefix(entry.Outcome.Method, header.Ledger+"/"):
		return nil, errors.New("the outcome is not from its root")
	}
	return header, nil
}

// sameOutcome allows for the sentence that an SDK writes for a fault that was certified with only its cause.
func sameOutcome(certified, shown *wire.Outcome) bool {
	if certified.GetFault().GetReason() == "" && shown.GetFault() != nil {
		shown = proto.CloneOf(shown)
		shown.Fault.Reason = ""
	}
	return proto.Equal(certified, shown)
}

// checkChain returns the last epoch.
func (j *judge) checkChain(chain map[uint64]*wire.Header) uint64 {
	last := &wire.Header{}
	for _, height := range slices.Sorted(maps.Keys(chain)) {
		header := chain[height]
		if cmp.Or(cmp.Compare(header.Setbacks, last.Setbacks), cmp.Compare(header.TimeMs, last.TimeMs)) < 0 {
			j.fail(record.Timely, "the time of %s went back, with no setback declared, at height %d", header.Ledger, height)
		}
		if header.Epoch < last.Epoch || last.Next != nil && header.Epoch == last.Epoch {
			j.fail(record.Certified, "retired validators of %s certified height %d", header.Ledger, height)
		}
		last = header
	}
	j.Blocks += len(chain)
	j.Handovers += int(last.Epoch)
	return last.Epoch
}

func intent(call *record.Call) []byte {
	dryRun := []byte{0}
	if call.DryRun {
		dryRun[0] = 1
	}
	return hash("calltree/v1/intent", []byte(call.Method), []byte(call.Args), []byte(strings.Join(call.Signers, ",")), dryRun)
}

func answers(outcome *wire.Outcome, call *record.Call) bool {
	return outcome.Id == call.ID && outcome.Method == call.Method && slices.Equal(outcome.Signers, call.Signers) &&
		bytes.Equal(outcome.Intent, intent(call))
}
