package batch

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-json-experiment/json"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/view"
	"harbourline.example/calltree/internal/testing/long"
)

var (
	firstSeed = flag.Uint64("seed", 0, "the first seed")
	seeds     = flag.Uint64("seeds", 1000, "how many seeds to run")
)

// A clerk runs one file many times under one name, with any flags, through kills, outages and cuts. No line is ever paid twice,
// a run that succeeds has had every line applied, and once the faults are over the first command gives every line an outcome.
func TestUnderOneNameEachLineIsPaidAtMostOnce(t *testing.T) {
	long.Test(t)
	certified()
	seen := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*seeds && !t.Failed(); seed++ {
		synctest.Test(t, func(t *testing.T) {
			c := newClerk(seed, seen)
			if err := c.work(); err != nil {
				t.Errorf("seed %d: %v\n%s", seed, err, strings.Join(c.diary, "\n"))
			}
		})
	}
	t.Log(seen)
	for _, ending := range []string{"applied", "split", "unknown", "refused for its name", "refused as it was read"} {
		if seen[ending] == 0 && *seeds >= 1000 && !t.Failed() {
			t.Errorf("no run was %s", ending)
		}
	}
}

// row is a line as it is written.
type row struct {
	ID      string   `json:"id,omitempty"`
	Method  string   `json:"method,omitempty"`
	Signers []string `json:"signers,omitempty"`
	Args    order    `json:"args"`
}

// command is one run, with its file.
type command struct {
	Defaults
	rows                 []row
	stated               int
	dryRun, onlyOutcomes bool
}

type clerk struct {
	*rand.Rand
	*model
	first command
	// owed counts the lines of each payment.
	owed map[int]int
	// Some clerks also rewrite the lines' own methods and signers. Some began under an earlier release, whose ids depend on all
	// methods and signers. Only its marks tell that those have changed, so these clerks change none once a cut has lost a mark.
	edits, underPrefix, lostMark bool
	// latest is the last command that used an id, and varied is set if any but the first has.
	latest command
	varied bool
	diary  []string
	seen   map[string]int
}

func pick[T any](c *clerk, among ...T) T { return among[c.IntN(len(among))] }

func (c *clerk) oneIn(n int) bool { return c.IntN(n) == 0 }

func (c *clerk) note(format string, args ...any) {
	c.diary = append(c.diary, fmt.Sprintf(format, args...))
}

func (c *clerk) method(root string) string { return root + pick(c, "/bank.pay", "/bank.wire") }

func (c *clerk) signers() []string {
	signers := slices.Clone(members)
	c.Shuffle(len(signers), func(i, j int) { signers[i], signers[j] = signers[j], signers[i] })
	return signers[:1+c.IntN(len(signers))]
}

func newClerk(seed uint64, seen map[string]int) *clerk {
	c := &clerk{Rand: rand.New(rand.NewPCG(seed, 0)), model: &model{seed: seed, ids: map[usedKey]*used{}}}
	c.owed, c.seen = map[int]int{}, seen
	c.first.Method, c.first.Signers = c.method("a"), c.signers()
	c.first.Name = Name{Ledger: "a", Member: c.first.Signers[0], Label: "march"}
	ownIDs, ownMethods, ownSigners := pick(c, 0, 5, 10), pick(c, 0, 0, 5, 10), pick(c, 0, 0, 5, 10)
	for payment := range 1 + c.IntN(6) {
		r := row{Args: order{payment, c.oneIn(2)}}
		if c.IntN(10) < ownMethods {
			r.Method = c.method(pick(c, roots...))
		}
		if c.IntN(10) < ownSigners {
			r.Signers = c.signers()
		}
		if c.owed[payment] = 1; c.IntN(10) < ownIDs {
			r.ID = fmt.Sprint("INV-", payment)
		} else if c.oneIn(4) {
			c.owed[payment] = 2
		}
		c.first.rows = append(c.first.rows, slices.Repeat([]row{r}, c.owed[payment])...)
	}
	c.first.stated, c.edits, c.underPrefix = len(c.first.rows), c.oneIn(3), c.oneIn(4)
	c.first.Name = must(c.first.read()).SealedName()
	c.latest = c.first
	return c
}

func (c *clerk) work() error {
	if c.underPrefix {
		c.sendUnderPrefix()
	}
	for range 2 + c.IntN(8) {
		c.drawFaults()
		if err := c.try(c.drawCommand()); err != nil {
			return err
		}
		if c.oneIn(3) {
			root, since, keepsPart := pick(c, "a", "a", "b", "c"), c.IntN(c.run+1), c.oneIn(2)
			c.note("%s is cut at run %d, of which it keeps a part: %v", root, since, keepsPart)
			c.lostMark = c.cut(root, since, keepsPart) || c.lostMark
		}
	}
	return c.finish()
}

// sendUnderPrefix does what a release of format 6 did, up to some point.
func (c *clerk) sendUnderPrefix() {
	var lines, marks []*Line
	var made []string
	alike := map[string]int{}
	for _, r := range c.first.rows {
		line := &Line{ID: r.ID, Method: cmp.Or(r.Method, c.first.Method), Signers: r.Signers, Args: fmt.Appendf(nil,
			`{"deal":%v,"payment":%d}`, r.Args.Deal, r.Args.Payment)}
		if r.Signers == nil {
			line.Signers = c.first.Signers
		}
		if intent := line.intent(); r.ID == "" {
			stem := fmt.Sprintf("march-%x", intent[:10])
			alike[stem]++
			line.ID = fmt.Sprint(stem, "-", alike[stem])
			made = append(made, line.ID)
			for _, signer := range line.Signers {
				marks = append(marks, &Line{Method: line.Ledger() + "/batch-prefix.mark", Signers: []string{signer}})
			}
		}
		lines = append(lines, line)
	}
	slices.Sort(made)
	leave := func(id string) {
		for _, mark := range marks {
			args := fmt.Appendf(nil, `{"file":"%x"}`, sha256.Sum256(fmt.Append(nil, made)))
			c.decide(&Line{ID: id, Method: mark.Method, Signers: mark.Signers, Args: args})
		}
	}
	leave("march-batch-begun")
	sent := c.IntN(len(lines) + 1)
	for _, line := range lines[:sent] {
		c.decide(line)
	}
	if sent == len(lines) && c.oneIn(2) {
		leave("march-batch-ended")
	}
	c.note("an earlier release has sent %d lines of %+v", sent, c.first)
	// That release left no digest of lines with ids of their own, so nothing could tell that one has been edited.
	c.edits = c.edits && len(made) == len(lines)
}

func (c *clerk) heal() {
	c.run++
	c.down, c.removed, c.dropped, c.unanswered = map[string]bool{}, map[string]bool{}, 0, 0
}

func (c *clerk) drawFaults() {
	c.heal()
	for _, ledger := range append(slices.Clone(roots), peer) {
		c.down[ledger], c.removed[ledger] = c.oneIn(8), c.oneIn(20)
	}
	if c.oneIn(3) {
		c.dropped, c.unanswered = c.IntN(40), c.IntN(40)
	}
	c.pass(c.oneIn(4))
	c.note("run %d: down %v, removed %v, %d%% dropped, %d%% unanswered", c.run, c.down, c.removed, c.dropped, c.unanswered)
}

// pass lets the peer apply what it has missed, and perhaps the ids grow old.
func (c *clerk) pass(long bool) {
	for _, u := range c.ids {
		u.applied, u.old = u.applied || u.committed && !c.down[peer], u.old || long
	}
}

func (c *clerk) drawCommand() command {
	next := c.latest
	next.rows, next.dryRun, next.onlyOutcomes = slices.Clone(next.rows), false, false
	switch mayVary := !c.underPrefix || !c.lostMark; c.IntN(10) {
	case 0, 1:
		if mayVary {
			next.Signers = c.signers()
		}
	case 2, 3:
		if mayVary {
			next.Method = c.method(pick(c, roots...))
		}
	case 4, 5:
		if c.edits && mayVary {
			c.edit(next.rows)
		}
	case 6:
		next.rows, next.stated = next.rows[:c.IntN(len(next.rows))], pick(c, 0, next.stated)
	case 7:
		next.dryRun = c.oneIn(2)
		next.onlyOutcomes = !next.dryRun
	}
	c.Shuffle(len(next.rows), func(i, j int) { next.rows[i], next.rows[j] = next.rows[j], next.rows[i] })
	return next
}

func (c *clerk) edit(rows []row) {
	method, signers, all := c.method(pick(c, roots...)), c.signers(), c.oneIn(2)
	for i := range rows {
		switch {
		case !all && i > 0:
		case c.oneIn(2):
			rows[i].Method = method
		default:
			rows[i].Signers = signers
		}
	}
}

var errUnread = errors.New("the file was refused")

func (run command) read() (*File, error) {
	var text strings.Builder
	for _, r := range run.rows {
		fmt.Fprintf(&text, "%s\n", must(json.Marshal(r)))
	}
	return Read("f.jsonl", strings.NewReader(text.String()), run.Defaults)
}

// send does what the command line does.
func (c *clerk) send(run command) error {
	file, err := run.read()
	if err == nil {
		err = file.Agree(Figures{Rows: run.stated})
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errUnread, err)
	}
	s := Sender{Client: c.model, Keys: map[string]client.Signer{}, Parallel: 64, Silence: 3 * time.Second}
	s.Terms.DryRun, s.OnlyOutcomes = run.dryRun, run.onlyOutcomes
	for _, member := range members {
		s.Keys[member] = client.Signer{Name: member}
	}
	ctx, reported := context.Background(), 0
	defer synctest.Wait() // Questions that the run no longer needs must end before the next faults begin.
	job, err := s.Begin(ctx, file)
	if err != nil {
		return err
	}
	must(0, job.Send(ctx, func(Result, view.Outcome) error { reported++; return nil }, nil))
	if reported != len(run.rows) {
		panic("a line was not reported")
	}
	return job.Finish(ctx)
}

// try makes a run, and judges it.
func (c *clerk) try(run command) error {
	before := len(c.ids)
	verdict := c.send(run)
	c.note("%+v: %v", run, verdict)
	c.seen[endingOf(verdict)]++
	if len(c.ids) > before {
		if run.dryRun || run.onlyOutcomes {
			return errors.New("a run that only asks has used an id")
		}
		c.varied = c.varied || !run.isLike(c.first)
		if len(run.rows) == len(c.first.rows) {
			c.latest = run
		}
	}
	paid := c.payments()
	for payment := range len(c.owed) {
		whole := slices.DeleteFunc(slices.Clone(paid[payment]), func(u *used) bool { return !u.applied || u.split })
		switch owed := c.owed[payment]; {
		case len(paid[payment]) > owed:
			return fmt.Errorf("a line is paid twice, %s", differenceOf(paid[payment]))
		case verdict == nil && !run.dryRun && len(whole) < owed:
			return fmt.Errorf("the run succeeded, and a line is not applied: payment %d", payment)
		}
	}
	return nil
}

func (run command) isLike(other command) bool {
	describe := func(run command) string {
		var rows []string
		for _, r := range run.rows {
			rows = append(rows, fmt.Sprint(r))
		}
		return fmt.Sprint(run.Method, run.Signers, slices.Sorted(slices.Values(rows)))
	}
	return describe(run) == describe(other)
}

func differenceOf(calls []*used) string {
	differs := func(part func(*Line) string) bool {
		return slices.ContainsFunc(calls, func(u *used) bool { return part(u.call) != part(calls[0].call) })
	}
	switch {
	case differs((*Line).Ledger):
		return "on two roots"
	case differs(func(l *Line) string { return l.Signers[0] }):
		return "by two submitters"
	}
	return "under two ids"
}

func endingOf(verdict error) string {
	switch {
	case verdict == nil:
		return "applied"
	case errors.Is(verdict, errUnread):
		return "refused as it was read"
	case errors.Is(verdict, ErrNameUsed):
		return "refused for its name"
	case errors.Is(verdict, client.ErrSplit):
		return "split"
	case errors.Is(verdict, client.ErrUnknown):
		return "unknown"
	}
	return "other"
}

// finish shows that refusing is not all that the command does. It asks nothing of a clerk who has sent two files under the name.
func (c *clerk) finish() error {
	c.heal()
	c.pass(false)
	// No ledger matters but the name's, and the roots of lines that name their own.
	for _, root := range roots[1:] {
		c.down[root] = !slices.ContainsFunc(c.first.rows, func(r row) bool { return strings.HasPrefix(r.Method, root+"/") })
	}
	if c.varied {
		return c.try(c.latest)
	}
	if err := c.try(c.first); err != nil {
		return err
	}
	decided := 0
	for _, u := range c.ids {
		if !IsMark(u.call.Method) {
			decided++
		}
	}
	if decided != len(c.first.rows) {
		return fmt.Errorf("the file cannot be finished: %d of its %d lines have outcomes", decided, len(c.first.rows))
	}
	return nil
}
