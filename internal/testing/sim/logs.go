package sim

import (
	"fmt"
	"slices"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/numbered"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// In a world with logs, scripts append to one numbered log on each ledger where they would delete a record, and read its length
// where they would peek.

// Numbered says that each entry of a committed tree gets the next number, and that the tree's signers are told so.
const Numbered Promise = "numbered"

const logName = "log"

var logHead = numbered.Head(logName)

// RunLogs simulates one seed of such a world. A quarter of the seeds stay in format 7, and a quarter switch from it.
func RunLogs(seed uint64) (Tally, error) {
	if seed%4 == 0 {
		return run(seed, &world{logs: true, newer: 7})
	}
	return run(seed, &world{logs: true, mixed: seed%4 == 2, older: 7})
}

func (s state) logLength() int64 {
	length, _ := numbered.Length([]byte(s[logHead]))
	return length
}

func (s state) appendEntry(entry string) {
	next := s.logLength() + 1
	s[numbered.Entry(logHead, next)], s[logHead] = entry, string(numbered.HeadValue(next))
}

// noteUnorderedAppends is for the end of a block. Before roots take turns, entries are numbered in the order of applying, which
// need not be the serial one. That goes on after a switch, until the appends that it found have all been decided.
func (n *node) noteUnorderedAppends() {
	if !n.world.logs || n.logOrdered {
		return
	}
	n.unordered = n.state().logLength()
	appends := func(h *wire.HoldDetail) bool { return h.Key == contractName+"/"+logHead && !h.Queued }
	n.logOrdered = rule.RootsTakeTurnsAtLogs.In(n.View().Format) && !slices.ContainsFunc(n.Holds("", ""), appends)
}

// sortLog hides the order of a log's first entries.
func (s state) sortLog(first int64) state {
	entries := make([]string, first)
	for i := range entries {
		entries[i] = s[numbered.Entry(logHead, int64(i+1))]
	}
	slices.Sort(entries)
	for i, entry := range entries {
		s[numbered.Entry(logHead, int64(i+1))] = entry
	}
	return s
}

// appendsLast puts a tree's steps in the order in which they take effect.
func appendsLast(history []answered) []answered {
	appends := func(done answered) bool { return done.operation == appendEntry }
	others := slices.DeleteFunc(slices.Clone(history), appends)
	return append(others, slices.DeleteFunc(slices.Clone(history), func(done answered) bool { return !appends(done) })...)
}

func isNumber(leaf ledger.Leaf) bool { return leaf.GetEvent().GetName() == numbered.Event }

func (n *node) checkNumber(event *wire.Event) {
	n.numbered++
	n.world.tally["numbered entries"]++
	want, entry := fmt.Sprintf(`{"log":"%s/%s","number":%d}`, contractName, logName, n.numbered), numbered.Entry(logHead, n.numbered)
	if got := n.state()[entry]; string(event.Data) != want || got != entryOf(event.Id) {
		n.world.violate(Numbered, "%s tells call %s of %s, where the next entry is %s: %s", n.Name, event.Id, event.Data, entry, got)
	}
}

func entryOf(id string) string { return fmt.Sprintf("%q", id) }
