package sim

import (
	"slices"
	"strconv"
)

type operation uint8

const (
	getShared operation = iota
	getForUpdate
	peek
	put
	remove
	scan
	open
	readBalance
	plainOperations // Those above are drawn one at a time.

	add
	appendEntry
	ask
	emit
	start
	wait
	forward
	reject
	panics
)

// script is what one segment does. A call's arguments are only the path of its script, which the contract looks up.
type script struct {
	node *node
	// path is the name of its call or its graft, a slash, and one digit for each level below that.
	path     string
	call     *call
	graft    *graft
	parent   *script
	steps    []step
	children []*script
}

type step struct {
	operation operation
	key       string
	amount    int64
	// child is the call that a start, wait or forward concerns.
	child int
}

const scanLimit = 3

// drawTree returns the scripts of one random tree, the root's first. Its debits equal its credits.
func (w *world) drawTree(id string) []*script {
	var scripts []*script
	if w.tariffs && w.chance(25) {
		return []*script{w.drawTariffChange(id)}
	}
	w.drawScript(id+"/", 0, &scripts)
	for range w.IntN(1 + w.transfers) {
		amount := w.between(1, largestAmount)
		payer, debit := pick(w, scripts...), step{operation: add, key: w.drawBalance(), amount: -amount}
		payee, credit := pick(w, scripts...), step{operation: add, key: w.drawBalance(), amount: amount}
		if w.chance(w.refundPercent) { // It nets to nothing, but still needs the funds.
			payee, credit.key = payer, debit.key
		}
		w.insert(payer, debit)
		w.insert(payee, credit)
	}
	if w.chance(8) {
		w.insert(pick(w, scripts...), step{operation: pick(w, reject, panics)})
	}
	for _, s := range scripts {
		// The checks learn from these events when a ledger applies a tree.
		if w.faulty || s.does(put, remove, open, add, appendEntry, ask) {
			s.steps = slices.Insert(s.steps, 0, step{operation: emit})
		}
	}
	return scripts
}

func (w *world) drawScript(path string, level int, scripts *[]*script) *script {
	s := &script{node: pick(w, w.ledgers...), path: path}
	*scripts = append(*scripts, s)
	if level < w.depth {
		for child := range pick(w, 0, 1, 1, 1, 2, 3) - min(level, w.IntN(2)) {
			s.adopt(w.drawScript(path+strconv.Itoa(child), level+1, scripts))
		}
	}
	var pending []step
	for child := range s.children {
		if w.chance(50) {
			s.steps, pending = append(s.steps, pending...), nil
		}
		if child == len(s.children)-1 && w.chance(30) {
			s.steps, pending = append(s.steps, step{operation: forward, child: child}), nil
			break
		}
		s.steps = append(s.steps, step{operation: start, child: child})
		if w.chance(80) {
			pending = slices.Insert(pending, w.IntN(len(pending)+1), step{operation: wait, child: child})
		}
	}
	s.steps = append(s.steps, pending...)
	for range w.IntN(1 + w.stepCount) {
		w.insert(s, w.drawStep())
	}
	return s
}

func (w *world) drawStep() step {
	switch kind := pick(w, w.operations...); {
	case w.tariffs && w.chance(85):
		return step{operation: getShared, key: recordKey(0)}
	case w.ports && kind == remove:
		return step{operation: ask}
	case w.logs && kind == remove:
		return step{operation: appendEntry, key: logHead}
	case w.logs && kind == peek:
		return step{operation: getShared, key: logHead}
	case kind == scan:
		return step{operation: scan, key: pick(w, "record/", "record/0", "balance/")}
	case kind == open, kind == readBalance:
		return step{operation: kind, key: balanceKey(w.IntN(w.balances + 1))}
	default:
		return step{operation: kind, key: recordKey(w.IntN(w.records))}
	}
}

// drawBalance now and then names the balance that may not be open yet.
func (w *world) drawBalance() string {
	if w.twinSeed != 0 {
		return balanceKey(w.twinsFirstBalance + w.IntN(twinBalances))
	}
	if w.chance(4) {
		return balanceKey(w.balances)
	}
	return balanceKey(w.IntN(w.balances))
}

// insert puts a step anywhere but after a forward.
func (w *world) insert(s *script, added step) {
	places := len(s.steps) + 1
	if s.does(forward) {
		places--
	}
	s.steps = slices.Insert(s.steps, w.IntN(places), added)
}

func (s *script) adopt(child *script) { s.children, child.parent = append(s.children, child), s }

func (s *script) reachesRogue() bool {
	return !s.node.healthy() || slices.ContainsFunc(s.children, (*script).reachesRogue)
}

func (s *script) does(operations ...operation) bool {
	return slices.ContainsFunc(s.steps, func(each step) bool { return slices.Contains(operations, each.operation) })
}
