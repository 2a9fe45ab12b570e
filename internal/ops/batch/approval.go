package batch

import (
	"bufio"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/view"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
)

// Under four eyes, one key of the name's member signs a draft of each line, and another countersigns and sends those. The second
// reads the file for itself, so it signs only what both have seen. The drafts pass between them as lines of base64.

const signaturesHead = "calltree: a maker's signatures for "

// fourEyed returns the lines that the name's member signs. A line that a cut has barred is never signed again.
func (s Sender) fourEyed(file *File) []*Line {
	return slices.DeleteFunc(slices.Clone(file.Lines), func(line *Line) bool {
		return !slices.Contains(line.Signers, file.name.Member) || s.bars(line)
	})
}

// Make writes the maker's signatures, once the file has passed the checks of a run. It changes nothing on any ledger.
func (s Sender) Make(ctx context.Context, c *client.Client, file *File) ([]byte, error) {
	if err := file.checkSeal(true); err != nil {
		return nil, err
	}
	if err := s.Check(ctx, file.source, file.Lines); err != nil {
		return nil, err
	}
	lines, maker := s.fourEyed(file), s.Keys[file.name.Member]
	versions := map[string]uint32{}
	for _, line := range lines {
		if versions[line.Method] == 0 {
			versions[line.Method] = s.Terms.ContractVersion
			if s.Terms.ContractVersion == 0 {
				versions[line.Method] = view.ActiveVersion(ctx, c, maker, line.Method)
			}
		}
		if versions[line.Method] == 0 {
			return nil, fmt.Errorf("%s has not said which version of %s runs", line.Ledger(), line.Method)
		}
	}
	rows := make([]string, len(lines))
	err := inParallel(lines, func(n int, line *Line) error {
		call := s.callOf(line)
		call.ContractVersion = versions[line.Method]
		draft, err := c.Prepare(call)
		if err == nil {
			err = c.Sign(maker, draft)
		}
		if err != nil {
			return blame(file.source, line.Number, err)
		}
		encoded, err := draft.Marshal()
		rows[n] = base64.StdEncoding.EncodeToString(encoded) + "\n"
		return err
	})
	return []byte(signaturesHead + file.SealedName().String() + "\n" + strings.Join(rows, "")), err
}

// Approve countersigns a maker's signatures, if they are for exactly the file's lines. The sender then sends those drafts.
func (s *Sender) Approve(c *client.Client, file *File, signatures io.Reader) error {
	drafts, err := readDrafts(c.Trust().Consortium(), file, signatures)
	if err != nil {
		return err
	}
	lines, checker := s.fourEyed(file), s.Keys[file.name.Member]
	byID := map[string]*client.Draft{}
	for _, draft := range drafts {
		byID[draft.Call().Id] = draft
	}
	for _, line := range file.Lines {
		if s.bars(line) {
			delete(byID, line.ID)
		}
	}
	err = inParallel(lines, func(_ int, line *Line) error {
		draft := byID[line.ID]
		if err := checkDraft(draft, line, checker); err != nil {
			return blame(file.source, line.Number, err)
		}
		return c.Countersign(checker, draft)
	})
	if err == nil && len(byID) != len(lines) {
		err = fmt.Errorf("the maker has signed %d lines, and the file has %d", len(byID), len(lines))
	}
	s.approved = byID
	return err
}

func checkDraft(draft *client.Draft, line *Line, checker client.Signer) error {
	if draft == nil {
		return errors.New("the maker has not signed this line")
	}
	switch call := draft.Call(); {
	case request.Intent(call) != line.intent() || call.DryRun:
		return errors.New("the maker has signed another call under this line's id")
	case draft.SignedBy(checker):
		return errors.New("this key is the maker's, and the checker must have another")
	case time.Now().UnixMilli() > call.ExpiresMs:
		return errors.New("the maker's signatures have expired, so have the file signed again")
	}
	return nil
}

func readDrafts(consortium []byte, file *File, signatures io.Reader) ([]*client.Draft, error) {
	scanner := bufio.NewScanner(signatures)
	scanner.Buffer(nil, 2*limits.RequestBytes)
	scanner.Scan()
	switch name, found := strings.CutPrefix(strings.TrimSpace(strings.TrimPrefix(scanner.Text(), "\ufeff")), signaturesHead); {
	case !found:
		return nil, errors.Join(errors.New("it is not a file that `batch --prepare` has written"), scanner.Err())
	case name != file.SealedName().String():
		return nil, fmt.Errorf("the maker has signed under the name %.200q", name)
	}
	var rows []string
	for scanner.Scan() {
		if row := strings.TrimSpace(scanner.Text()); row != "" {
			rows = append(rows, row)
		}
		if len(rows) > len(file.Lines) {
			return nil, fmt.Errorf("the maker has signed more than the file's %d lines", len(file.Lines))
		}
	}
	drafts := make([]*client.Draft, len(rows))
	return drafts, errors.Join(scanner.Err(), inParallel(rows, func(n int, row string) error {
		encoded, err := base64.StdEncoding.DecodeString(row)
		if err == nil {
			drafts[n], err = client.ParseDraft(consortium, encoded)
		}
		if err != nil {
			return fmt.Errorf("signature %d is damaged: %w", n+1, err)
		}
		return nil
	}))
}

// inParallel returns the failure of the earliest item.
func inParallel[T any](items []T, do func(int, T) error) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	failures := make([]error, len(items))
	for n, item := range items {
		group.Go(func() error {
			failures[n] = do(n, item)
			return nil
		})
	}
	return cmp.Or(group.Wait(), cmp.Or(failures...))
}

// withApproval has a line's call be the draft that its maker and checker have signed. A rehearsal needs only one key, and must
// meet the same version of the contract.
func (s Sender) withApproval(call client.Call) client.Call {
	switch draft := s.approved[call.ID]; {
	case draft == nil:
	case call.DryRun:
		call.ContractVersion = draft.Call().ContractVersion
	default:
		call.Draft = draft
	}
	return call
}
