package validator_test

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/internal/validator/recovery"
)

var (
	lossSeeds     = flag.Uint64("loss-seeds", 10, "how many losses of parts to recover from")
	firstLossSeed = flag.Uint64("first-loss-seed", 0, "the seed of the first loss")
)

// Each part of each folder is current, old, gone or damaged. The last block that was confirmed must then be kept if any state and
// the logs are current. If it is not kept, the recovery must fail for a majority.
func TestWhicheverPartsAreLostABlockIsKeptOrItsLossAdmitted(t *testing.T) {
	eachEngine(t, func(c *cluster) {
		up, old := c.outgrown()
		c.levelArchives(up)
		c.ctx = c.t.Context() // The cluster's deadline would limit the number of seeds.
		current := c.t.TempDir()
		for _, v := range up {
			c.replaceFolder(filepath.Join(current, v.Name), v.Dir)
		}
		// With no current archive, nothing may have a block by which an old part can be compared with a newer state.
		// Only then may recover ask which history to keep. The operators name the longest, and no other may be taken for a fork.
		mayAsk := false
		try := func(cut *validator.CutRequest) (validator.Findings, error) {
			request := validator.Recovery{Cut: cut, AcceptDamage: true, DryRun: true, Scratch: c.t.TempDir()}
			found, err := c.recover(request, c.seats...)
			if !mayAsk || !errors.Is(err, validator.ErrTwoHistories) {
				return found, err
			}
			longest := slices.MaxFunc(found.Histories, func(a, b validator.History) int { return cmp.Compare(a.Height, b.Height) })
			request.Keep, request.Scratch = longest.Name, c.t.TempDir()
			found, err = c.recover(request, c.seats...)
			if strings.Contains(fmt.Sprint(found.Missing), "another history") {
				err = errors.Join(err, fmt.Errorf("there is one history, and a fork is found: %v", found.Missing))
			}
			return found, err
		}
		unharmed, err := try(nil)
		c.must(err)

		for seed := *firstLossSeed; seed < *firstLossSeed+*lossSeeds; seed++ {
			random, fates := rand.New(rand.NewPCG(seed, 0)), map[string][]string{}
			for _, part := range []string{"state", "order", "archive"} {
				choices := []string{"gone", "damaged", "old", "current"}
				usual := choices[random.IntN(len(choices))] // A disaster has a common cause.
				if part == "order" && random.IntN(2) == 0 {
					usual = "current"
				}
				for _, v := range up {
					fate := usual
					if random.IntN(5) == 0 {
						fate = choices[random.IntN(len(choices))]
					}
					fates[part] = append(fates[part], fate)
					c.befall(filepath.Join(v.Dir, part), fate, filepath.Join(old, part), filepath.Join(current, v.Name, part))
				}
			}
			mayAsk = !slices.Contains(fates["archive"], "current")
			plain, plainErr := try(nil)
			byCut, cutErr := try(c.byCut())
			if err := errors.Join(plainErr, cutErr); err != nil {
				c.t.Fatalf("seed %d, with %v: %v", seed, fates, err)
			}
			able := seven.Seats - strings.Count(fmt.Sprint(plain.Verdicts), string(validator.Forgetful))
			provable := slices.Contains(fates["state"], "current") && !slices.ContainsFunc(fates["order"], isLost)
			if byCut.Height < unharmed.Height && (provable || able >= seven.Quorum-1) {
				c.t.Fatalf("seed %d, with %v, keeps block %d of %d: %d validators go on, or else the cut is %v",
					seed, fates, byCut.Height, unharmed.Height, able, byCut.Draft.Cut)
			}
		}
	})
}

// levelArchives runs some stopped validators again until each has the block of the newest checkpoint. One may have stopped just
// before that block, and its archive would then prove no more about that state than an old one does.
func (c *cluster) levelArchives(up []*seated) {
	c.until("every archive reaches the newest checkpoint", func() bool {
		found, err := c.recover(c.dryRun(validator.Recovery{}), up...)
		c.must(err)
		if !slices.ContainsFunc(found.Sources, func(s *recovery.Source) bool { return s.Shown.Height < found.Began }) {
			return true
		}
		c.runCalls(up, 1)
		c.loseFarewells(up...)
		return false
	})
}

func isLost(fate string) bool { return fate != "current" }

func (c *cluster) befall(part, fate, old, current string) {
	switch fate {
	case "gone":
		c.must(os.RemoveAll(part))
	case "old":
		c.replaceFolder(part, old)
	default:
		c.replaceFolder(part, current)
	}
	files, _ := filepath.Glob(filepath.Join(part, "[0M]*"))
	for _, path := range files {
		if contents, _ := os.ReadFile(path); fate == "damaged" && len(contents) > 0 {
			contents[min(len(contents)/2, 100)] ^= 1
			c.must(os.WriteFile(path, contents, 0o600))
		}
	}
}
