package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/ops/govern"
	"harbourline.example/calltree/internal/protocol/request"
)

// A ledger of format 4 takes one change in each round. The others are listed in a file beside its proposal, so that `enact` does
// not report success while some of what the proposer asked for has not been done.
const (
	remainingSuffix = ".remaining"
	remainingAdvice = "format 4 takes one change in each round, so these are still to be proposed: %s"
)

func (s *session) writeRemaining(folder string, round govern.Round) error {
	if len(round.Remaining) == 0 {
		return nil
	}
	var subjects []string
	for _, part := range round.Remaining {
		subjects = append(subjects, request.Subject(part))
	}
	s.remarks.add(round.Ledger, fmt.Sprintf(remainingAdvice, abridge(subjects)))
	return config.WriteNew(filepath.Join(folder, round.Ledger+remainingSuffix), []byte(strings.Join(subjects, "\n")+"\n"))
}

// checkNoneRemain fails if changes were left out of a proposal.
func (c motionCopy) checkNoneRemain() error {
	if c.StaysOpen() {
		return nil
	}
	listed, err := os.ReadFile(filepath.Join(filepath.Dir(c.path), c.Ledger+remainingSuffix))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	subjects := strings.Split(strings.TrimSpace(string(listed)), "\n")
	return fmt.Errorf("on %s, "+remainingAdvice, c.Ledger, plain(abridge(subjects)))
}
