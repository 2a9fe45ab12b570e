package drive

import (
	_ "embed"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"harbourline.example/calltree/tools/promises/record"
)

//go:embed probe.star
var probeSource string

// ledgers run the probe contract, and take the faults.
var ledgers = []string{"cash", "title", "customs", "fx"}

const (
	members      = 8
	groups       = 64
	groupSize    = 4
	maxDepth     = 4
	potFunds     = 1000
	vaultFunds   = 1_000_000_000
	longDeadline = 4 * time.Second
	plannedCode  = "planned"
)

type segment struct {
	Ledger string `json:"ledger"`
	Steps  []step `json:"steps"`
}

// step is one operation of probe.star.
type step struct {
	Op     string     `json:"op"`
	Key    string     `json:"key,omitempty"`
	Label  string     `json:"label,omitempty"`
	Amount int64      `json:"amount,omitempty"`
	To     []string   `json:"to,omitempty"`
	Calls  []*segment `json:"calls,omitempty"`
}

// author draws calls from a seed.
type author struct {
	*rand.Rand
	// prefix keeps the ids and labels of one author from those of another.
	prefix string
	// ids counts for each submitter, so that all of them use the same ids.
	ids     map[string]int
	labels  int
	cargoes int
	// lastTariff labels the latest change of the tariff.
	lastTariff string
}

func newAuthor(seed uint64, prefix string) *author {
	return &author{Rand: rand.New(rand.NewPCG(seed, uint64(len(prefix)))), prefix: prefix, ids: map[string]int{}}
}

func (a *author) chance(percent int) bool { return a.IntN(100) < percent }

func pick[T any](a *author, choices ...T) T { return choices[a.IntN(len(choices))] }

func member(n int) string { return fmt.Sprintf("inst%02d", n+1) }

func (a *author) label() string {
	a.labels++
	return a.prefix + "s" + strconv.Itoa(a.labels)
}

// share is the groups of registers that a branch may touch. Parallel branches get disjoint shares.
type share struct{ home, of, index int }

func (s share) prefix() string {
	return fmt.Sprintf("%s%d/", record.RegisterPrefix, s.home-s.home%s.of+s.index)
}

func (s share) half(n int) share { return share{s.home, s.of * 2, s.index + n*s.of} }

// tree draws a call of any shape. All its segments work near one group of registers, so it often meets its own writes.
func (a *author) tree() *record.Call {
	home := a.IntN(groups)
	if a.chance(5) {
		home = 0
	}
	var all []*segment
	root := a.segment(1, share{home, 1, 0}, &all)
	if from, to := pick(a, all...), pick(a, all...); from.Ledger != to.Ledger {
		key, amount := pick(a, "pot", "vault", "vault"), 1+a.Int64N(potFunds/2)
		a.insert(from, step{Op: "debit", Key: key, Amount: amount})
		a.insert(to, step{Op: "credit", Key: key, Amount: amount})
	}
	if a.chance(8) {
		a.insert(pick(a, all...), step{Op: plannedCode})
	}
	return a.call(root)
}

// insert puts a step anywhere before the last, which may be a forward.
func (a *author) insert(s *segment, extra step) {
	s.Steps = slices.Insert(s.Steps, a.IntN(len(s.Steps)), extra)
}

func (a *author) marked(ledger string) *segment {
	label := a.label()
	mark := step{Op: "mark", Key: record.MarkPrefix + label, Label: label}
	if a.chance(20) {
		mark.To = []string{member(a.IntN(members / 2)), member(members/2 + a.IntN(members/2))}
	}
	return &segment{ledger, []step{mark}}
}

func (a *author) segment(depth int, own share, all *[]*segment) *segment {
	s := a.marked(pick(a, ledgers...))
	*all = append(*all, s)
	a.touch(s, own)
	if a.IntN(maxDepth) < depth {
		return s
	}
	switch op := pick(a, "call", "call", "both", "forward", "spawn"); op {
	case "both":
		calls := []*segment{a.segment(depth+1, own.half(0), all), a.segment(depth+1, own.half(1), all)}
		s.Steps = append(s.Steps, step{Op: "call", Calls: calls})
	case "spawn":
		unawaited := a.marked(pick(a, ledgers...))
		*all = append(*all, unawaited)
		s.Steps = append(s.Steps, step{Op: op, Calls: []*segment{unawaited}})
	default:
		s.Steps = append(s.Steps, step{Op: op, Calls: []*segment{a.segment(depth+1, own, all)}})
		if op == "forward" {
			return s
		}
	}
	a.touch(s, own)
	return s
}

func (a *author) touch(s *segment, own share) {
	touch := step{Op: pick(a, "get", "get", "get", "peek", "bump", "bump", "upgrade"), Label: a.label()}
	touch.Key = own.prefix() + strconv.Itoa(a.IntN(groupSize))
	if a.chance(5) {
		touch.Op, touch.Key, touch.Amount = "scan", own.prefix(), groupSize
	}
	s.Steps = append(s.Steps, touch)
}

// everywhere is a call that runs some steps on every ledger at once.
func (a *author) everywhere(steps func() []step) *record.Call {
	root, fan := a.marked(pick(a, ledgers...)), step{Op: "call"}
	for _, ledger := range ledgers {
		s := a.marked(ledger)
		s.Steps = append(s.Steps, steps()...)
		fan.Calls = append(fan.Calls, s)
	}
	root.Steps = append(root.Steps, fan)
	return a.call(root)
}

func (a *author) funding() *record.Call {
	return a.everywhere(func() []step {
		return []step{{Op: "fund", Key: "pot", Amount: potFunds}, {Op: "fund", Key: "vault", Amount: vaultFunds}}
	})
}

// census reads every ledger's pot, whose sum never changes.
func (a *author) census() *record.Call {
	call := a.everywhere(func() []step { return []step{{Op: "count", Key: "pot", Label: a.label()}} })
	call.Plan.Total = potFunds * int64(len(ledgers))
	return call
}

func (a *author) call(root *segment) *record.Call {
	submitter := member(a.IntN(members))
	a.ids[submitter]++
	id := a.prefix + strconv.Itoa(a.ids[submitter])
	if a.ids[submitter]%2 == 0 {
		id = "INV/2027/" + id + ".1"
	}
	call := &record.Call{
		ID: id, Method: root.Ledger + "/probe.run", Signers: []string{submitter},
		Args: encode(map[string]any{"steps": root.Steps}), Deadline: longDeadline,
		Plan: record.Plan{
			Moves: map[string]int64{}, Writes: record.State{}, Events: map[string]string{}, Parties: map[string][]string{},
			Appends: map[string]string{},
		},
	}
	foresee(root, &call.Plan)
	return call
}

func foresee(s *segment, plan *record.Plan) {
	for _, step := range s.Steps {
		key := s.Ledger + "/probe/" + step.Key
		switch step.Op {
		case "get", "peek", "bump":
			plan.Accesses = append(plan.Accesses, record.Access{Mode: record.Mode(step.Op), Key: key, Label: step.Label})
		case "upgrade":
			plan.Accesses = append(plan.Accesses, record.Access{Mode: record.Bump, Key: key, Label: step.Label})
		case "scan":
			for n := range groupSize {
				digit := strconv.Itoa(n)
				plan.Accesses = append(plan.Accesses, record.Access{Mode: record.Get, Key: key + digit, Label: step.Label + "." + digit})
			}
		case "mark":
			plan.Writes[key] = encode(map[string]string{"by": step.Label})
			plan.Events[encode(step.Label)] = s.Ledger
			plan.Parties[encode(step.Label)] = step.To
		case "schedule":
			continue // Its segments are the timer's.
		case "put":
			plan.Writes[key] = encode(step.Label)
		case "pay":
			if step.Amount == 0 {
				plan.Doom = plannedCode
			}
		case "credit", "fund":
			plan.Moves[key] += step.Amount
		case "debit":
			plan.Moves[key] -= step.Amount
		case "append":
			plan.Appends[step.Label] = key
		case record.Shunned:
			plan.Shuns = step.Label
		case plannedCode:
			plan.Doom = plannedCode
		}
		for _, child := range step.Calls {
			foresee(child, plan)
		}
	}
}

func encode(value any) string { return string(must(json.Marshal(value))) }
