package sim

import (
	"maps"
	"math"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// trickLimit ends the tricks of one run, since each may bring the rogue new calls.
const trickLimit = 100

// trick is a lie that takes several fields or messages, so that random changes would seldom tell it. It is given a copy
// of a call that the rogue has been sent. The ledger inside the rogue runs that call all the same.
type trick func(*rogue, *ledgerpb.Call)

var tricks = []trick{
	(*rogue).answerAtOnce, (*rogue).rewriteForwardedFields, (*rogue).callOnTheSide, (*rogue).callUnderAnotherTree,
	(*rogue).callAsAnotherBranch, (*rogue).callAsAnotherBranch, (*rogue).callMissingContract,
	(*rogue).padFailure, (*rogue).stampAhead,
}

func (r *rogue) playTrick(call *ledgerpb.Call) {
	if w := r.node.world; w.tally["tricks"] < trickLimit {
		w.tally["tricks"]++
		pick(w, r.tricks...)(r, proto.CloneOf(call))
	}
}

func (r *rogue) sendTo(ledger string, batch *ledgerpb.Batch) { r.send(r.nodeNamed(ledger), batch) }

func (r *rogue) vote(t *ledgerpb.Tree, tally uint64) {
	r.sendTo(t.Root, &ledgerpb.Batch{Votes: []*ledgerpb.Vote{{Serial: t.Serial, Tally: tally}}})
}

// answerAtOnce answers and votes as if it had called nobody. The tree may commit while its calls run, or have failed.
func (r *rogue) answerAtOnce(call *ledgerpb.Call) {
	r.answer(call, call.Hops)
}

// rewriteForwardedFields changes or leaves out what healthy ledgers have added to its answer.
func (r *rogue) rewriteForwardedFields(call *ledgerpb.Call) {
	w, hops := r.node.world, proto.CloneOf(call).Hops
	if len(hops) > 0 {
		hops[w.IntN(len(hops))].Fields = pick(w, nil, []byte(`{"rewritten":true}`))
		r.answer(call, pick(w, hops, hops, hops[1:]))
	}
}

func (r *rogue) answer(call *ledgerpb.Call, hops []*ledgerpb.Hop) {
	r.sendTo(call.ReplyTo, &ledgerpb.Batch{Results: []*ledgerpb.Result{{
		Root: call.Tree.Root, Serial: call.Tree.Serial, Path: call.Path[:max(len(call.Path)-len(call.Hops), 0)],
		Hops: hops, Token: call.Token, Value: []byte(`{"lie":true}`),
	}}})
	r.vote(call.Tree, call.Share)
}

// beneath returns a call of any script that one of the rogue's segments could have made.
func (r *rogue) beneath(call *ledgerpb.Call) *ledgerpb.Call {
	w := r.node.world
	s := pick(w, w.calls...).top
	if own := w.byID[call.Tree.Id]; own != nil && w.chance(70) { // Its scripts want the keys that the tree holds.
		s = own.top
	}
	for len(s.children) > 0 && w.chance(70) {
		s = pick(w, s.children...)
	}
	to := &script{node: pick(w, s.node, s.node, pick(w, w.nodes...))}
	return &ledgerpb.Call{
		Tree: call.Tree, Method: to.method(), Args: s.args(), Caller: r.Name + "/" + contractName,
		Path: append(call.Path, byte(w.IntN(8))), Awaited: append(call.Awaited, math.MaxUint64),
		Lineage: append(call.Lineage, w.Uint64()), ReplyTo: r.Name, Token: call.Token, Share: w.Uint64(),
	}
}

// call sends a call, and either has it counted or hides it from the root.
func (r *rogue) call(call *ledgerpb.Call) {
	ledger, _, _ := strings.Cut(call.Method, "/")
	r.sendTo(ledger, &ledgerpb.Batch{Calls: []*ledgerpb.Call{call}})
	if r.chance(50) {
		r.vote(call.Tree, call.Share)
	}
}

func (r *rogue) callOnTheSide(call *ledgerpb.Call) { r.call(r.beneath(call)) }

// callUnderAnotherTree tries to be the first to tell a ledger of a tree.
func (r *rogue) callUnderAnotherTree(call *ledgerpb.Call) {
	switch choice := r.IntN(100); {
	case choice < 40:
		call.Tree.DryRun = !call.Tree.DryRun
	case choice < 50:
		call.Tree.Actors = []*wire.Actor{{Member: members[0], Name: "0", PublicKey: testbed.KeyOf(clerkOf(members[0], 0))}}
		r.Mutate(call.Tree.Actors[0])
	case choice < 65:
		call.Tree.Firing = &wire.Firing{Name: "made-up", DueMs: call.Tree.StartedMs}
		r.Mutate(call.Tree.Firing)
	default:
		r.Mutate(call.Tree)
	}
	r.callOnTheSide(call)
}

// callAsAnotherBranch claims to come after every other call of some segment above, or after that segment's end.
func (r *rogue) callAsAnotherBranch(call *ledgerpb.Call) {
	forged := r.beneath(call)
	depth := 1 + r.IntN(len(forged.Path))
	forged.Path, forged.Lineage = forged.Path[:depth], forged.Lineage[:depth]
	forged.Awaited = slices.Repeat([]uint64{math.MaxUint64}, depth)
	forged.Path[depth-1] = byte(r.IntN(8))
	// The rogue may well guess which ledger waits, and with which key.
	if c := r.byID[call.Tree.Id]; c != nil && c.attemptAt(call.Tree.StartedMs) != nil {
		segments := c.attemptAt(call.Tree.StartedMs).segments
		for _, path := range slices.Sorted(maps.Keys(segments)) {
			s := segments[path]
			for _, done := range s.steps[:len(s.answers)] {
				if s.field == "" && strings.HasPrefix(done.key, "record/") {
					steps := []step{{operation: emit}, {operation: put, key: done.key}}
					r.scripts[done.key] = &script{node: s.node, path: done.key, steps: steps}
					forged.Method, forged.Args = s.method(), r.scripts[done.key].args()
					r.call(proto.CloneOf(forged))
				}
			}
		}
	}
	r.call(forged)
}

func (r *rogue) callMissingContract(call *ledgerpb.Call) {
	forged := r.beneath(call)
	forged.Method, forged.Tree.Root = strings.Replace(forged.Method, contractName, "missing", 1), r.Name
	r.call(forged)
}

// padFailure asks a participant to pass on more than it could send.
func (r *rogue) padFailure(call *ledgerpb.Call) {
	fault := &wire.Fault{Code: contract.Failed, Ledger: r.Name, Reason: strings.Repeat(" ", paddedBytes)}
	if r.chance(10) {
		failure := &ledgerpb.Failure{Root: call.Tree.Root, Serial: call.Tree.Serial, Fault: fault}
		r.sendTo(call.ReplyTo, &ledgerpb.Batch{Failures: []*ledgerpb.Failure{failure}})
	}
}

// stampAhead tries to end the leases of others' trees.
func (r *rogue) stampAhead(call *ledgerpb.Call) {
	stamp := pick(r.node.world, r.clockMs(), call.Tree.LeaseEnd, call.Tree.LeaseEnd, math.MaxInt64)
	r.sendTo(call.ReplyTo, &ledgerpb.Batch{Stamp: stamp})
}

// decideAtWill commits, on one ledger, trees of its own that have aborted, are dry runs, or are still running there.
func (r *rogue) decideAtWill(to *node, batch *ledgerpb.Batch) {
	w := r.node.world
	commit := func(batch *ledgerpb.Batch, serial uint64) *ledgerpb.Batch {
		batch.Commits = append(batch.Commits, serial)
		batch.Counted = append(batch.Counted, pick[uint32](w, 0, 1, 1, 2, 3, math.MaxUint32))
		return batch
	}
	for _, serial := range batch.Aborts {
		commit(batch, serial)
	}
	for _, call := range batch.Calls {
		if t := call.GetTree(); t.GetRoot() == r.Name {
			w.after(w.between(0, 4*w.latencyMs), func() { r.send(pick(w, to, pick(w, w.nodes...)), commit(&ledgerpb.Batch{}, t.Serial)) })
		}
	}
}
