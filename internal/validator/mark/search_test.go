package mark_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"harbourline.example/calltree/internal/validator/mark"
	"harbourline.example/calltree/wire"
)

var (
	seeds     = flag.Uint64("seeds", 12, "how many stories of a key to search")
	firstSeed = flag.Uint64("first-seed", 1, "the seed of the first")
)

// service is the truth about what one key has done for one ledger. Its log holds only the number of its last vote.
type service struct {
	machine
	owner  string
	voted  int
	copies []string
	// undisturbed says that the folder was sound at the last stop, and that nothing has been done to it or to the mark since.
	undisturbed bool
	// leftAt is the last vote in a farewell that should still hold, or zero.
	leftAt int
}

func (s *service) log() string { return filepath.Join(s.votes, "log") }

func (s *service) vote() {
	s.voted++
	s.leftAt = 0
	s.must(os.WriteFile(s.log(), fmt.Append(nil, s.voted), 0o600))
}

// open checks the promises of a mark.
func (s *service) open() *mark.Mark {
	m, err := mark.Read(s.file, s.votes, mark.Owner{Ledger: s.owner, Key: []byte{1}, Founding: []byte{2}})
	s.must(err)
	logged, _ := os.ReadFile(s.log())
	if !m.Stale() && s.voted > 0 && string(logged) != fmt.Sprint(s.voted) {
		s.Fatalf("a folder with vote %q passes, after vote %d", logged, s.voted)
	}
	if m.Stale() && s.undisturbed {
		s.Fatal("the latest folder is stale")
	}
	farewell, err := m.Farewell()
	if s.must(err); (farewell != nil) != (s.leftAt > 0) || farewell != nil && int(farewell.Certificates[0].Signers) != s.voted {
		s.Fatalf("the farewell is %v, and should be of vote %d", farewell, s.leftAt)
	}
	return m
}

// run starts the validator. If its folder is stale, its peers let it get some way towards healing.
func (s *service) run(random *rand.Rand) {
	m := s.open()
	s.must(m.Begin())
	if m.Stale() {
		if random.IntN(4) == 0 {
			return
		}
		s.must(m.Withdraw())
		if s.vote(); random.IntN(3) == 0 {
			return
		}
		s.must(m.Renew())
	}
	if s.vote(); s.voted == 1 || random.IntN(2) == 0 {
		s.must(m.Advance())
	}
	if s.undisturbed = true; random.IntN(3) == 0 {
		s.must(m.Leave([]*wire.Certificate{{Signers: uint32(s.voted)}}, func(string) error { return nil }))
		s.leftAt = s.voted
	} else if random.IntN(3) == 0 { // The power fails between the two writes of a checkpoint.
		back := s.keep(s.file)
		s.must(m.Advance())
		back()
	}
	s.copies = append(s.copies, s.TempDir())
	s.must(os.CopyFS(s.copies[len(s.copies)-1], os.DirFS(s.votes)))
}

// tryCopies checks that no copy of the folder would pass for the latest unless it is.
func (s *service) tryCopies() {
	s.open()
	for _, other := range append(s.copies, s.TempDir()) {
		back := *s
		back.votes, back.undisturbed = other, false
		back.open()
	}
}

func TestOnlyTheLatestFolderPassesWhateverBefallsAKey(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random, file := rand.New(rand.NewPCG(seed, 0)), mark.Beside(filepath.Join(t.TempDir(), "node.key"))
			var services []*service
			for _, owner := range []string{"real/cash", "trial/cash"} {
				services = append(services, &service{machine: machine{t, file, t.TempDir()}, owner: owner, undisturbed: true})
			}
			services[0].must(mark.Unused(file, nil))
			for range 16 {
				switch s, step := services[random.IntN(3)/2], random.IntN(10); {
				case step == 0:
					s.must(os.RemoveAll(file))
					for _, each := range services {
						each.undisturbed, each.leftAt = false, 0
					}
				case step <= 3:
					if s.empty(); step > 1 && len(s.copies) > 0 {
						s.must(os.CopyFS(s.votes, os.DirFS(s.copies[random.IntN(len(s.copies))])))
					}
					s.undisturbed = false
				default:
					s.run(random)
				}
				for _, s := range services {
					s.tryCopies()
				}
			}
		})
	}
}
