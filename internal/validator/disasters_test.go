package validator_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/wire"
)

// The search over whole validators draws one disaster after another, and has operators follow the runbook after each.
//
//	disasters_test.go          what befalls the machines and the storage
//	disasters_runbook_test.go  what operators and members do
//	disasters_judge_test.go    what must hold

var (
	disasterSeeds     = flag.Uint64("disasters", 4, "how many series of disasters to draw")
	firstDisasterSeed = flag.Uint64("first-disaster", 0, "the seed of the first series")
)

const disastersInASeries = 7

func TestNoSeriesOfDisastersLosesACallUnasked(t *testing.T) {
	t.Parallel()
	for seed := *firstDisasterSeed; seed < *firstDisasterSeed+*disasterSeeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			s := newSeries(t, seed)
			s.runAgain(false)
			s.takeImage()
			for range disastersInASeries {
				s.runAgain(s.strike())
			}
		})
	}
}

// series is a ledger of which a quorum runs, so that every machine matters. The first ships a backup.
type series struct {
	*cluster
	random *rand.Rand
	up     []*seated
	story  []string

	shelves storage.Config
	// secrets are all the backup's keys, with the newest first. The shipper may have only the public half of that one.
	secrets        []string
	public         string
	isAway         bool
	images         []image
	newcomers, ids int

	// machines is what the folders hold, and calls are all that have been confirmed.
	machines line
	calls    []*confirmed
	// shipped are the calls whose blocks have been in the storage.
	shipped map[*confirmed]bool
	// awaitsBackup says that the machines know their shipper, and so start only once it has answered. mustStop says that they did
	// not, and have confirmed a call although the backup has a lost one.
	awaitsBackup, mustStop bool
	// member has made the last call.
	member *member
}

// line is one history: the ids of its calls, and its handovers.
type line struct {
	ids       []string
	handovers []*wire.Certificate
}

type image struct {
	line
	putBack func()
}

type member struct {
	*client.Client
	calls []*confirmed
}

// trail is a contract that lists every call of its history.
func trail() []contract.Definition {
	const ids contract.Records[string] = "ids/"
	add := func(ctx contract.Context, args struct {
		ID string `json:"id"`
	},
	) (string, error) {
		before, _ := ids.GetForUpdate(ctx, "all")
		ids.Put(ctx, "all", before+" "+args.ID)
		return before + " " + args.ID, nil
	}
	program := contract.Native{Methods: map[string]contract.Handler{"add": contract.Func(add, contract.AnyMember)}}
	return []contract.Definition{{Name: "counter", Version: 1, Program: program}}
}

func newSeries(t *testing.T, seed uint64) *series {
	engine := "simplex"
	if seed%4 == 3 {
		engine = "comet"
	}
	s := &series{cluster: newCluster(t, engine), random: rand.New(rand.NewPCG(seed, 0)), shipped: map[*confirmed]bool{}}
	s.up = slices.Clone(s.seats[:seven.Quorum])
	for _, v := range s.seats {
		s.equip(v)
	}
	s.shelves = storage.Config{Location: t.TempDir(), KeyFile: filepath.Join(t.TempDir(), "backup.key")}
	s.changeBackupKey()
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the series of seed %d, on %s, was:\n%s", seed, engine, strings.Join(s.story, "\n"))
		}
	})
	return s
}

// equip keeps a validator's notes with its mark, so that an image has them.
func (s *series) equip(v *seated) {
	v.Contracts, v.LogBytes, v.BackupPatience = trail(), 0, time.Hour
	v.EpochFile = strings.TrimSuffix(v.MarkFile, ".mark") + ".epoch"
}

func (s *series) tell(format string, args ...any) {
	s.story = append(s.story, fmt.Sprintf(format, args...))
}

func (s *series) oneIn(n int) bool { return s.random.IntN(n) == 0 }

// strike befalls a stopped ledger, and reports whether its operators know that they must recover it.
func (s *series) strike() (isKnown bool) {
	if s.oneIn(3) {
		s.takeImage()
	}
	if s.oneIn(3) {
		s.isAway = !s.isAway
		s.tell("the storage is away: %v", s.isAway)
	}
	if s.oneIn(6) {
		s.changeBackupKey()
	}
	if s.oneIn(2) {
		n := s.random.IntN(len(s.images))
		s.images[n].putBack()
		s.machines = s.images[n].line
		s.tell("the machines are put back to image %d, with %v", n, s.machines.ids)
	}
	if s.oneIn(2) {
		s.loseFarewells(s.up...)
		s.tell("no validator has stopped cleanly")
	}
	if !s.oneIn(3) {
		return s.oneIn(4)
	}
	lost := s.random.Perm(len(s.up))[:1+s.random.IntN(len(s.up))]
	for _, seat := range lost {
		s.empty(s.up[seat])
	}
	if s.tell("the seats %v lose their disks", lost); len(lost) == len(s.up) {
		s.machines.ids, s.isAway = nil, false // Nothing else is left to wait for.
	}
	return true
}

func (s *series) takeImage() {
	s.tell("image %d is taken", len(s.images))
	s.images = append(s.images, image{s.machines, s.takeImages(s.up...)})
}

func (s *series) changeBackupKey() {
	secret, public, err := storage.NewKey()
	s.must(err)
	if s.secrets, s.public = slices.Insert(s.secrets, 0, secret), ""; s.oneIn(3) {
		s.public = public
	}
	s.tell("the backup gets a new key, of which the shipper has only the public half: %v", s.public != "")
}

// storage opens the storage with all the secret keys, or with what the shipper has.
func (s *series) storage(asShipper bool) *storage.Storage {
	config, keys := s.shelves, strings.Join(s.secrets, "\n")
	if asShipper && s.public != "" {
		config.KeyFile, keys = config.KeyFile+".public", s.public
	}
	s.must(os.WriteFile(config.KeyFile, []byte(keys+"\n"), 0o600))
	return s.open(config)
}
