package batch

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// A name belongs to one file. That is kept on the name's ledger, where a run on any machine finds it, as a mark: a call that is
// always rejected, and whose only effect is to use up an id. Its arguments are a digest of the file's lines, with their roots and
// signers. A cut may lose the mark. No line is paid twice even then, since the name fixes its root, its submitter and its id.

const (
	markMethod = "/" + request.MarkMethod
	markBegun  = request.MarkBegun
	markEnded  = "-batch-ended"
)

// IsMark reports whether a method is that of marks. A mark can pay nothing, and must be sent again if a cut has lost it.
func IsMark(method string) bool { return strings.HasSuffix(method, markMethod) }

// ErrNameUsed means that a file was not sent, because its lines could be mistaken for those of an earlier run.
var ErrNameUsed = errors.New("the name has been used")

// mark is an owner's word on which file has a name.
type mark struct {
	owner
	suffix, digest string
}

// claim is one file's hold on a name.
type claim struct {
	name  Name
	lines []*Line
	// marks must all stand before a line is sent. The first is on the name's own ledger.
	marks []mark
}

func claimOf(name Name, lines []*Line) claim {
	calls := make([]string, len(lines))
	for i, line := range lines {
		calls[i] = fmt.Sprintf("%s %x", line.ID, line.intent())
	}
	slices.Sort(calls)
	digest := digestOf(name.unsealed(), calls)
	c := claim{name: name, lines: lines}
	// The ids of a line that begins elsewhere are made from the label too, so no other name may have that label there.
	for _, signer := range signersOf(name, lines, func(line *Line) bool { return line.owner() != name.home() }) {
		c.marks = append(c.marks, mark{signer, markBegun, digest})
	}
	return c
}

func digestOf(parts ...any) string {
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, parts...)))
}

// signersOf returns the name's member on its ledger, and then each signer of some of the lines on each of their roots.
func signersOf(name Name, lines []*Line, counts func(*Line) bool) []owner {
	all, seen := []owner{name.home()}, map[owner]bool{name.home(): true}
	for _, line := range lines {
		for _, signer := range line.Signers {
			if o := (owner{line.Ledger(), signer}); !seen[o] && counts(line) {
				seen[o], all = true, append(all, o)
			}
		}
	}
	return all
}

func (c claim) call(m mark) *Line {
	args := fmt.Appendf(nil, `{"file":"%s"}`, m.digest)
	return &Line{ID: c.name.Label + m.suffix, Method: m.ledger + markMethod, Signers: []string{m.submitter}, Args: args}
}

const finishIt = "Finish that file as it was first sent. " +
	"A new name means new payments, so give one only to lines that have not been paid"

func (c claim) takenAt(o owner) error {
	return fmt.Errorf("%w: on %s, %s has given %s to a file with other lines, roots or signers.\n%s",
		ErrNameUsed, o.ledger, o.submitter, c.name.Label, finishIt)
}

// findClaim returns the claim under which a file can have its name. It changes nothing.
func (s Sender) findClaim(ctx context.Context, name Name, lines []*Line) (claim, error) {
	ctx, cancel := context.WithCancel(ctx) // An early answer leaves the other ledgers' questions open.
	defer cancel()
	present := claimOf(name, lines)
	earlier := present.underPrefix()
	// The name's own mark decides. With none, the others show a run whose mark is lost, or whose signers have changed places.
	owners := signersOf(name, lines, func(*Line) bool { return true })
	var recalled []func() (*client.Outcome, error)
	for _, o := range owners {
		recalled = append(recalled, ahead(func() (*client.Outcome, error) { return s.recallMark(ctx, present, o) }))
	}
	for n, o := range owners {
		switch outcome, err := recalled[n](); {
		case err != nil || isKnown(outcome):
			return present, err
		case outcome.Standing != nil:
			if outcome, err := s.recallMark(ctx, earlier, o); err != nil || isKnown(outcome) {
				return earlier, err
			}
			return claim{}, present.takenAt(o)
		}
	}
	if err := s.checkSwapped(ctx, lines); err != nil {
		return claim{}, err
	}
	if sent, err := s.wasSentUnmarked(ctx, earlier); sent || err != nil {
		return earlier, err
	}
	return present, nil
}

// recallMark returns the outcome of a claim's first mark for an owner. That has a Standing if another file's mark has the id.
// The id's status would not say whose it is, once it is old.
func (s Sender) recallMark(ctx context.Context, c claim, o owner) (*client.Outcome, error) {
	ctx, cancel := s.untilSilence(ctx)
	defer cancel()
	outcome, err := s.Client.Recall(ctx, s.callOf(c.call(mark{o, markBegun, c.marks[0].digest})))
	if err == nil && outcome.Status == wire.Status_STATUS_TOO_OLD {
		return nil, c.tooOld(o, outcome)
	}
	return outcome, err
}

func (c claim) tooOld(o owner, outcome *client.Outcome) error {
	if outcome != nil && request.AwaitsPorts(outcome.Outcome) {
		return fmt.Errorf("%s cannot tell yet whether the name %s has been used: %w\n%s", o.ledger, c.name, outcome.Err(), runAgain)
	}
	return fmt.Errorf("%s cannot tell whether the name %s has been used (too_old). It takes no name while `health` says that it "+
		"awaits `propose reconciled`. Otherwise the name is from before the consortium was founded again", o.ledger, c.name)
}

// checkSwapped looks for lines that one of their co-signers has submitted. Only a call that both have signed can be seen.
func (s Sender) checkSwapped(ctx context.Context, lines []*Line) error {
	ids := map[question][]string{}
	for _, line := range lines {
		for _, cosigner := range line.Signers[1:] {
			if q := (question{line.owner(), cosigner}); line.prefixID == "" {
				ids[q] = append(ids[q], line.ID)
			}
		}
	}
	mayPay := func(o *client.Outcome) bool { return isKnown(o) && o.Status != wire.Status_STATUS_REJECTED }
	found, err := s.findStatus(ctx, ids, mayPay)
	if found != nil {
		return fmt.Errorf("%s has submitted the id %s, with the signers in another order, so this file could pay it again.\n"+
			"Send the file with its signers as they first were. If that was another payment, give this one another id",
			found.Signers[0], found.Id)
	}
	return err
}

// checkUnfinished refuses a file with made ids whose run has ended, since its lines may be next month's equal payments, which
// would pass for paid. If a cut has since undone the outcome of any line, the run has not ended after all.
func (s Sender) checkUnfinished(ctx context.Context, c claim) error {
	if !c.hasMadeIDs() {
		return nil
	}
	ends := map[question][]string{}
	for _, m := range c.marks {
		ends[m.own()] = []string{c.name.Label + markEnded}
	}
	if end, err := s.findStatus(ctx, ends, isKnown); end == nil {
		return err
	}
	if open, err := s.anyOpen(ctx, c.lines); open || err != nil {
		return err
	}
	return fmt.Errorf("%w: %s belongs to a run which has ended, and which sent these same lines.\n"+
		"Add --outcomes to see what became of them. If these are new payments, give them a new name", ErrNameUsed, c.name)
}

// anyOpen reports whether any line may still run. The status of an id does not show that its call has been withdrawn.
func (s Sender) anyOpen(ctx context.Context, lines []*Line) (bool, error) {
	undecided, err := s.without(ctx, lines, func(o *client.Outcome) bool { return !isOpen(o) })
	if err != nil {
		return false, err
	}
	for _, line := range undecided {
		asking, cancel := s.untilSilence(ctx)
		outcome, err := s.Client.Recall(asking, s.callOf(line))
		cancel()
		if err != nil || isOpen(outcome) {
			return err == nil, err
		}
	}
	return false, nil
}

func (c claim) hasMadeIDs() bool {
	return slices.ContainsFunc(c.lines, func(line *Line) bool { return line.prefixID != "" })
}

// begin gives the name to its file, or returns ErrNameUsed. A dry run only finds that out.
func (s Sender) begin(ctx context.Context, c claim) error {
	// Of two files that race for a name, the one that loses must leave no mark elsewhere, which would stop the other.
	if err := s.leave(ctx, c, c.marks[:1]); err != nil {
		return err
	}
	if err := s.leave(ctx, c, c.marks[1:]); err != nil {
		return err
	}
	return s.usePrefixIDs(ctx, c)
}

// end records that every line has had its final outcome, and that those have been reported.
func (s Sender) end(ctx context.Context, c claim) error {
	if !c.hasMadeIDs() {
		return nil
	}
	err := s.leave(ctx, c, []mark{{c.name.home(), markEnded, c.marks[0].digest}})
	if errors.Is(err, ErrNameUsed) {
		return nil
	}
	return err
}

// leave fails unless each mark's ledger certifies that the mark has its id.
func (s Sender) leave(ctx context.Context, c claim, marks []mark) error {
	return s.leaveUnless(ctx, c, marks, func(taken *Line) error { return c.takenAt(taken.owner()) })
}

// leaveUnless is leave with the error for a mark whose id another call has.
func (s Sender) leaveUnless(ctx context.Context, c claim, marks []mark, clash func(*Line) error) error {
	var calls []*Line
	for _, m := range marks {
		calls = append(calls, c.call(m))
	}
	s.Terms.ContractVersion, s.Progress, s.foresees = request.MarkVersion, nil, s.Terms.DryRun
	return s.send(ctx, calls, func(r Result) error {
		switch failure, _ := errors.AsType[*client.Error](r.Err); {
		case errors.Is(r.Err, client.ErrInvalid) && r.Outcome != nil:
			return clash(r.Line)
		case failure != nil && failure.Code == client.CodeTooOld:
			return c.tooOld(r.owner(), r.Outcome)
		case r.Outcome != nil && errors.Is(r.Err, client.ErrRejected):
			return nil
		}
		return r.Err
	})
}
