package drive

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"path/filepath"
	"regexp"
)

var claimed = regexp.MustCompile(`(\w+): keeps \d+ trees of (\w+) in doubt`)

// guessClaims follows docs/operating.md for the trees that a report of health names as left in doubt by a cut. It does so only
// if both the holder and the root have been cut, since no other tree may need a guess. The record shows a wrong one as a split.
func (r *run) guessClaims(ctx context.Context, report error) error {
	doubts := claimed.FindAllStringSubmatch(report.Error(), -1)
	if len(doubts) == 0 {
		return report
	}
	for _, doubt := range doubts {
		holder, root := doubt[1], doubt[2]
		if r.main.Trust().LatestCut(holder) == 0 || r.main.Trust().LatestCut(root) == 0 {
			return report
		}
		if err := r.guessCommits(ctx, holder, root); err != nil {
			return errors.Join(report, err)
		}
		r.record.Guessed = append(r.record.Guessed, [2]string{holder, root})
	}
	return r.command(ctx, "health", "--wait", answerWithin.String())
}

func (r *run) guessCommits(ctx context.Context, holder, root string) error {
	holds, err := r.calltree(ctx, "holds", holder, "--json").Output()
	if err != nil {
		return err
	}
	guessed := map[string]bool{}
	for line := range bytes.Lines(holds) {
		var tree struct {
			Root   string `json:"root"`
			Serial string `json:"serial"`
		}
		if err := json.Unmarshal(line, &tree); err != nil {
			return err
		}
		if tree.Root != root || guessed[tree.Serial] {
			continue
		}
		guessed[tree.Serial] = true
		file := filepath.Join(r.Network, holder+"-"+tree.Serial+".proposal")
		steps := [][]string{{"propose", "settle", holder, root, tree.Serial, "commit", "--guess", "--out", file}}
		for _, folder := range r.folders(holder) {
			steps = append(steps, []string{"approve", file, "--validator", folder, "--guess"})
		}
		if err := r.commands(ctx, append(steps, []string{"enact", file})); err != nil {
			return err
		}
	}
	return nil
}
