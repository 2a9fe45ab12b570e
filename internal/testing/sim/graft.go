package sim

import (
	"bytes"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/tree"
	"harbourline.example/calltree/wire"
)

// graft is one call that the rogue has made. The rogue may put any script in any tree, any number of times, and a
// contract sees only what the call claims. So each such call gets a copy of its script under a new path, by which the
// checks know which call a segment or an event really comes from.
type graft struct {
	attempt *attempt
	tree    *ledgerpb.Tree
	// sequence is the batch that carried it.
	sequence uint64
}

// learnTree notes the serial of an attempt that has reached the rogue.
func (w *world) learnTree(call *ledgerpb.Call) {
	if s := w.scriptOf(call.Args); s.graft == nil {
		a := s.call.attemptAt(call.Tree.StartedMs)
		a.tree, w.trees[tree.ID{Root: call.Tree.Root, Serial: call.Tree.Serial}] = call.Tree, a
	}
}

// treeNamed returns the attempt that the rogue means. If no healthy root has begun that, it is the rogue's own.
func (w *world) treeNamed(root string, serial uint64) *attempt {
	id := tree.ID{Root: root, Serial: serial}
	if w.trees[id] == nil {
		c := &call{id: fmt.Sprintf("%.64s/%x", root, serial), root: w.nodeNamed(root), signed: &wire.Call{}, exposed: true}
		w.trees[id] = &attempt{call: c, segments: map[string]*segment{}, begunMs: w.nowMs, foreign: true, decided: true}
		w.foreign = append(w.foreign, w.trees[id])
	}
	return w.trees[id]
}

// noteLies tells the checks what the rogue is about to sign.
func (w *world) noteLies(l *link, batch *ledgerpb.Batch) {
	for _, call := range batch.Calls {
		if s := w.scriptOf(call.Args); s != nil {
			t := call.GetTree()
			g := &graft{attempt: w.treeNamed(t.GetRoot(), t.GetSerial()), tree: t, sequence: l.sent() + 1}
			w.grafts++
			top := w.copyScript(s, fmt.Sprintf("x%d/", w.grafts), g)
			top.node, top.parent, call.Args = l.to, nil, top.args()
		} else {
			w.treeNamed(call.GetTree().GetRoot(), call.GetTree().GetSerial())
		}
	}
	for _, serial := range batch.Commits {
		w.treeNamed(l.from.Name, serial).show(l.to, true)
	}
	for _, serial := range batch.Aborts {
		w.treeNamed(l.from.Name, serial).show(l.to, false)
	}
}

func (w *world) copyScript(s *script, path string, g *graft) *script {
	copied := &script{node: s.node, path: path, steps: s.steps, graft: g}
	w.scripts[path] = copied
	for i, child := range s.children {
		copied.adopt(w.copyScript(child, fmt.Sprint(path, i), g))
	}
	return copied
}

func (w *world) scriptOf(args []byte) *script {
	path, _, _ := bytes.Cut(args, []byte(paddingMark))
	return w.scripts[strings.Trim(string(path), `"`)]
}

// show notes that a ledger has been told how a tree of the rogue's ends. It may be told both ways.
func (a *attempt) show(n *node, commit bool) {
	if a.shown == nil {
		a.shown = map[*node]bool{}
	}
	a.shown[n] = a.shown[n] || commit
}

// faithful reports whether a segment runs under the tree that a healthy root began, with its lease.
func (s *script) faithful() bool {
	return s.graft == nil || !s.graft.attempt.foreign && proto.Equal(s.graft.tree, s.graft.attempt.tree)
}
