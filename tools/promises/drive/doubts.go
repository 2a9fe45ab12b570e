package drive

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"strconv"
	"time"

	"harbourline.example/calltree/tools/promises/record"
)

var claimed = regexp.MustCompile(`(\w+): keeps (\d+) trees of (\w+) in doubt`)

// guessClaims follows docs/operating.md for the trees that a report of health names as left in doubt by a cut. It does so only
// if both the holder and the root have been cut, since no other tree may need a guess. The record shows a wrong one as a split.
func (r *run) guessClaims(ctx context.Context, report error) error {
	doubts := claimed.FindAllStringSubmatch(report.Error(), -1)
	if len(doubts) == 0 {
		return report
	}
	for _, doubt := range doubts {
		holder, root := doubt[1], doubt[3]
		if r.main.Trust().LatestCut(holder) == 0 || r.main.Trust().LatestCut(root) == 0 {
			return report
		}
		since, err := r.heldSince(ctx, holder, root)
		if err == nil {
			err = r.guessCommits(ctx, holder, root, must(strconv.Atoi(doubt[2])))
		}
		if err != nil {
			return errors.Join(report, err)
		}
		r.record.Guesses = append(r.record.Guesses, record.Guess{Ledger: holder, Root: root, Since: since, Done: time.Now()})
	}
	return r.command(ctx, "health", "--wait", answerWithin.String())
}

// heldSince returns when the oldest hold of a root's began.
func (r *run) heldSince(ctx context.Context, holder, root string) (time.Time, error) {
	seats, err := r.canvass(r.main, holder).Inspect(ctx)
	for _, inspection := range seats {
		for _, holds := range inspection.GetRoots() {
			if holds.Root == root {
				return time.UnixMilli(inspection.TimeMs - holds.OldestMs), nil
			}
		}
	}
	return time.Time{}, errors.Join(fmt.Errorf("%s holds nothing for %s", holder, root), err)
}

// guessCommits fails if more trees are held than health has named, or if one could be settled with no guess.
func (r *run) guessCommits(ctx context.Context, holder, root string, named int) error {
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
		settle := []string{"propose", "settle", holder, root, tree.Serial, "commit", "--out", file}
		if len(guessed) > named || r.command(ctx, settle...) == nil {
			return fmt.Errorf("%s still holds the tree %s of %s, which needs no guess", holder, tree.Serial, root)
		}
		steps := [][]string{append(settle, "--guess")}
		for _, folder := range r.folders(holder) {
			steps = append(steps, []string{"approve", file, "--validator", folder, "--guess"})
		}
		if err := r.commands(ctx, append(steps, []string{"enact", file})); err != nil {
			return err
		}
	}
	return nil
}
