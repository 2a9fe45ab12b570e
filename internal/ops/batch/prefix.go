package batch

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/view"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/wire"
)

// Ids that are made from a prefix say only what a line says. So under a prefix that has been used, an equal line of another file
// would pass for paid, and a corrected line would be paid again. A prefix therefore belongs to one file, until a run of that file
// has ended. Both facts are kept on the ledger, where a run on any machine finds them, as marks: calls that are always rejected,
// and whose only effect is to use up an id. The arguments of a mark are a digest of the file's made ids.
// Only its owner can ask about an id, so every signer leaves the marks, and a run finds them if it has any one of those signers.

const (
	markMethod = "/batch-prefix.mark"
	markBegun  = "-batch-begun"
	markEnded  = "-batch-ended"
	// askedAtOnce is how many questions about a prefix may be under way.
	askedAtOnce = 16
	// otherRootPatience is how long a ledger on which no line begins has to say whether it knows a prefix.
	otherRootPatience = 5 * time.Second
)

// ErrPrefixUsed means that a file was not sent, because its lines could be mistaken for those of an earlier run.
var ErrPrefixUsed = errors.New("the prefix has been used")

// Prefix is one file's use of a prefix.
type Prefix struct {
	name string
	// made has every signer on each root ledger, with the made ids that it submits there, if any.
	made map[idKey][]string
	args []byte
}

// PrefixOf returns the use that some lines make of a prefix, which may be none.
func PrefixOf(name string, lines []*Line) Prefix {
	p := Prefix{name: name, made: map[idKey][]string{}}
	var all []string
	for _, line := range lines {
		if line.madeID {
			all = append(all, line.ID)
			for i, signer := range line.Signers {
				owner := idKey{ledger: line.Ledger(), submitter: signer}
				ids := p.made[owner]
				if i == 0 {
					ids = append(ids, line.ID)
				}
				p.made[owner] = ids
			}
		}
	}
	slices.Sort(all)
	p.args = fmt.Appendf(nil, `{"file":"%x"}`, sha256.Sum256(fmt.Append(nil, all)))
	return p
}

func (p Prefix) mark(owner idKey, which string) *Line {
	return &Line{ID: p.name + which, Method: owner.ledger + markMethod, Signers: []string{owner.submitter}, Args: p.args}
}

func (p Prefix) used(how string) error {
	return fmt.Errorf("%w: %s %s.\nNew payments need a new --id-prefix, and a file without the lines that have been paid. "+
		"Give --reuse-prefix only if each line that was sent under it before is to count as that same payment, "+
		"and every other line, even a corrected one, is to be paid", ErrPrefixUsed, p.name, how)
}

const forAnotherFile = "belongs to a file with other lines"

// CheckPrefix returns ErrPrefixUsed if the prefix is seen to belong to another file, or to a run that has ended. It returns a
// sentence about each ledger that the file has no root on, and that it has passed over though it may know the prefix.
func (s Sender) CheckPrefix(ctx context.Context, p Prefix) (passedOver []string, _ error) {
	begun, ended := false, false
	var unended []idKey
	for owner, ids := range p.made {
		marks, err := s.statuses(ctx, owner, p.name+markBegun, p.name+markEnded)
		switch {
		case err != nil:
		case isKnown(marks[0]):
			begun, err = true, p.checkMarks(owner, marks[0], marks[1])
		default:
			err = s.checkUnsent(ctx, p, owner, ids)
		}
		if err != nil {
			return nil, err
		}
		ended = ended || isKnown(marks[1])
		if !isKnown(marks[1]) || isBarred(marks[1]) {
			unended = append(unended, owner)
		}
	}
	switch {
	case ended:
		return nil, s.checkReopened(ctx, p, unended)
	case begun:
		return nil, nil
	}
	return s.checkOtherRoots(ctx, p)
}

// checkReopened lets a run that has ended go on only if a cut has undone some of it. The mark of its end is then lost too, on
// that ledger. A mark that the cut bars can never be left again, so it is the lines that say whether anything is left to do.
func (s Sender) checkReopened(ctx context.Context, p Prefix, unended []idKey) error {
	for _, owner := range unended {
		if open, err := s.anyStatus(ctx, owner, p.made[owner], isOpen); err != nil {
			return err
		} else if open {
			s.Terms.DryRun = true // The status of a barred mark does not say which file's it was.
			return s.leave(ctx, p, markEnded)
		}
	}
	return p.used("belongs to a run which has ended, and which sent these same lines")
}

// checkOtherRoots looks for the mark of a file that shares no root with this one, as when every line has been moved to another.
// A ledger that is down must not stop a file that does not need it, so one that does not answer is passed over. So is one
// that does not have the member, and it is named likewise, since it may have had it. One with another key for it stops the run.
// One that the roots have expelled stops nothing, since it may lie, and nobody can make it take a key.
func (s Sender) checkOtherRoots(ctx context.Context, p Prefix) (passedOver []string, taken error) {
	briefly, cancel := context.WithTimeout(ctx, otherRootPatience)
	defer cancel()
	var others []idKey
	for _, ledger := range s.Client.Trust().Ledgers() {
		for owner := range p.made {
			owner.ledger = ledger
			if _, own := p.made[owner]; !own && !slices.Contains(others, owner) {
				others = append(others, owner)
			}
		}
	}
	marks, failures := make([][]*client.Outcome, len(others)), make([]error, len(others))
	var asking sync.WaitGroup
	for i, owner := range others {
		asking.Go(func() { marks[i], failures[i] = s.statuses(briefly, owner, p.name+markBegun) })
	}
	asking.Wait()
	expulsions := sync.OnceValues(func() (map[string]bool, error) { return s.expelled(ctx, p) })
	for i, owner := range others {
		var objection error
		said := "has not said whether the prefix was used there"
		switch {
		case view.IsWrongKey(failures[i], owner.submitter):
			objection = fmt.Errorf("%s does not take the key of %s, so it will not say whether the prefix %s was used there.\n"+
				"Give it the member's present key with `propose key`. Give --reuse-prefix only if these lines have never been sent",
				owner.ledger, owner.submitter, p.name)
		case failures[i] != nil:
		case marks[i][0].Status == wire.Status_STATUS_REJECTED:
			objection = p.used(forAnotherFile + ", which was sent to " + owner.ledger)
			said = "says that the prefix was used there, but it has been expelled"
		default:
			continue
		}
		if objection != nil {
			if expelled, err := expulsions(); err != nil {
				return nil, err
			} else if !expelled[owner.ledger] {
				return nil, objection
			}
		}
		passedOver = append(passedOver, owner.ledger+" "+said)
	}
	return slices.Compact(passedOver), nil
}

// checkMarks fails if the marks are another file's, or if a run has ended too long ago to tell.
func (p Prefix) checkMarks(owner idKey, begun, ended *client.Outcome) error {
	switch {
	// The status of an old id does not say which call had it. Begin finds that out, by sending the mark again.
	case len(begun.Intent) > 0 && !p.mark(owner, markBegun).isOf(begun):
		return p.used(forAnotherFile)
	case !isKnown(ended), isBarred(ended):
		return nil
	case len(ended.Intent) == 0:
		return p.used("belongs to a run which has ended, too long ago to say which lines it sent")
	case !p.mark(owner, markEnded).isOf(ended):
		return p.used("belongs to a run which has ended, and which had other lines, so some of these may be unpaid")
	}
	return nil
}

// checkUnsent looks for lines that were sent with no mark, as earlier releases sent them.
func (s Sender) checkUnsent(ctx context.Context, p Prefix, owner idKey, ids []string) error {
	sent, err := s.anyStatus(ctx, owner, ids, isKnown)
	if sent {
		return p.used("has been used for some of these lines")
	}
	return err
}

// anyStatus reports whether any of an owner's ids has an outcome of some kind.
func (s Sender) anyStatus(ctx context.Context, owner idKey, ids []string, is func(*client.Outcome) bool) (bool, error) {
	found := errors.New("found")
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(askedAtOnce)
	for some := range slices.Chunk(ids, askedTogether) {
		group.Go(func() error {
			outcomes, err := s.statuses(ctx, owner, some...)
			if slices.ContainsFunc(outcomes, is) {
				return found
			}
			return err
		})
	}
	if err := group.Wait(); !errors.Is(err, found) {
		return false, err
	}
	return true, nil
}

func isOpen(outcome *client.Outcome) bool {
	return outcome.Status != wire.Status_STATUS_COMMITTED && outcome.Status != wire.Status_STATUS_REJECTED
}

func isBarred(outcome *client.Outcome) bool {
	return outcome.Fault.GetCause() == string(reason.RejectedBeforeCut)
}

func isKnown(outcome *client.Outcome) bool { return outcome.Status != wire.Status_STATUS_UNKNOWN }

// Begin gives the prefix to its file. It returns ErrPrefixUsed if another file has it. A dry run only finds that out.
func (s Sender) Begin(ctx context.Context, p Prefix) error { return s.leave(ctx, p, markBegun) }

// End records that every line has had its final outcome, and that those have been reported.
func (s Sender) End(ctx context.Context, p Prefix) error { return s.leave(ctx, p, markEnded) }

func (s Sender) leave(ctx context.Context, p Prefix, which string) (taken error) {
	var marks []*Line
	for owner := range p.made {
		marks = append(marks, p.mark(owner, which))
		marks[len(marks)-1].Number = len(marks)
	}
	// With this version, a mark does not run even if somebody has deployed a contract of that name.
	s.Terms.ContractVersion, s.Progress, s.foresees = math.MaxUint32, nil, s.Terms.DryRun
	err := s.send(ctx, marks, func(r Result) error {
		if failure, ok := errors.AsType[*client.Error](r.Err); ok && failure.Code == client.CodeIDReused {
			taken = p.used(forAnotherFile)
		} else if ok && failure.Code == client.CodeTooOld {
			taken = p.used("is too_old: its ledger takes no prefix while `health` says that it awaits `propose reconciled`. " +
				"Otherwise it is from before the consortium was founded again")
		} else if !errors.Is(r.Err, client.ErrRejected) {
			return r.Err
		}
		return nil
	})
	if err != nil {
		return err
	}
	return taken
}
