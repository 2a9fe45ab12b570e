package batch

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// Ids that are made from a prefix say only what a line says. So under a prefix that has been used, an equal line of another file
// would pass for paid, and a corrected line would be paid again. A prefix therefore belongs to one file, until a run of that file
// has ended. Both facts are kept on the ledger, where a run on any machine finds them, as marks: calls that are always rejected,
// and whose only effect is to use up an id. The arguments of a mark are a digest of the file's made ids.

const (
	markMethod = "/" + request.MarkMethod
	markBegun  = "-batch-begun"
	markEnded  = "-batch-ended"
	// askedAtOnce is how many questions about a prefix may be under way.
	askedAtOnce = 16
)

// ErrPrefixUsed means that a file was not sent, because its lines could be mistaken for those of an earlier run.
var ErrPrefixUsed = errors.New("the prefix has been used")

// Prefix is one file's use of a prefix.
type Prefix struct {
	name string
	// made has the made ids of each submitter on each ledger.
	made map[idKey][]string
	args []byte
}

// PrefixOf returns the use that some lines make of a prefix, which may be none.
func PrefixOf(name string, lines []*Line) Prefix {
	p := Prefix{name: name, made: map[idKey][]string{}}
	var all []string
	for _, line := range lines {
		if line.madeID {
			owner := idKey{ledger: line.Ledger(), submitter: line.Signers[0]}
			p.made[owner], all = append(p.made[owner], line.ID), append(all, line.ID)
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

// CheckPrefix returns ErrPrefixUsed if the prefix is seen to belong to another file, or to a run that has ended.
func (s Sender) CheckPrefix(ctx context.Context, p Prefix) error {
	for owner, ids := range p.made {
		marks, err := s.statuses(ctx, owner, p.name+markBegun, p.name+markEnded)
		switch {
		case err != nil:
		case isKnown(marks[0]):
			err = p.checkMarks(owner, marks[0], marks[1])
		default:
			err = s.checkUnsent(ctx, p, owner, ids)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (p Prefix) checkMarks(owner idKey, begun, ended *client.Outcome) error {
	switch {
	// The status of an old id does not say which call had it. Begin finds that out, by sending the mark again.
	case len(begun.Intent) > 0 && !p.mark(owner, markBegun).isOf(begun):
		return p.used(forAnotherFile)
	case !isKnown(ended):
		return nil
	case len(ended.Intent) == 0:
		return p.used("belongs to a run which has ended, too long ago to say which lines it sent")
	case !p.mark(owner, markEnded).isOf(ended):
		return p.used("belongs to a run which has ended, and which had other lines, so some of these may be unpaid")
	}
	return p.used("belongs to a run which has ended, and which sent these same lines")
}

// checkUnsent looks for lines that were sent with no mark, as earlier releases sent them.
func (s Sender) checkUnsent(ctx context.Context, p Prefix, owner idKey, ids []string) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(askedAtOnce)
	for some := range slices.Chunk(ids, askedTogether) {
		group.Go(func() error {
			outcomes, err := s.statuses(ctx, owner, some...)
			if slices.ContainsFunc(outcomes, isKnown) {
				return p.used("has been used for some of these lines")
			}
			return err
		})
	}
	return group.Wait()
}

func isKnown(outcome *client.Outcome) bool { return outcome.Status != wire.Status_STATUS_UNKNOWN }

// Begin gives the prefix to its file. It returns ErrPrefixUsed if another file has it.
func (s Sender) Begin(ctx context.Context, p Prefix) error { return s.leave(ctx, p, markBegun) }

// End records that every line has had its final outcome, and that those have been reported.
func (s Sender) End(ctx context.Context, p Prefix) error { return s.leave(ctx, p, markEnded) }

func (s Sender) leave(ctx context.Context, p Prefix, which string) (taken error) {
	var marks []*Line
	for owner := range p.made {
		marks = append(marks, p.mark(owner, which))
		marks[len(marks)-1].Number = len(marks)
	}
	s.Terms.ContractVersion, s.Progress = request.MarkVersion, nil
	err := s.send(ctx, marks, func(r Result) error {
		if failure, ok := errors.AsType[*client.Error](r.Err); ok && failure.Code == client.CodeIDReused {
			taken = p.used(forAnotherFile)
		} else if ok && failure.Code == client.CodeTooOld {
			taken = p.used("was used before the consortium was founded again")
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
