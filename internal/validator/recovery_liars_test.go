package validator_test

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/simplex/blocklog"
	"harbourline.example/calltree/internal/order/simplex/simplexpb"
	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

// lies are what an operator can do to a sound folder before handing it in. One that it had earlier is at hand.
func (c *cluster) lies(v *seated, old string) map[string]func() {
	hash := blocklog.Hash{1}
	lies := map[string]func(){
		"a made-up key": func() { c.forge(v) },
		"a made-up certificate": func() {
			past, err := archive.Open(v.archiveDir(), 0, 0)
			c.must(err)
			header, _ := past.Header(past.Highest())
			forged := &wire.Certificate{Header: header, Signers: 31, Signature: make([]byte, 320)}
			c.must(past.Append(&nodepb.Archived{Height: past.Highest() + 1, Certificate: forged}))
			c.must(past.Close())
		},
	}
	if v.Ledger.Engine == "simplex" {
		lies["a made-up final block"] = func() {
			c.changeLog(v, func(log *blocklog.Log) {
				proof := log.Latest(0)
				proof.Statement.Height, proof.Statement.Hash = log.Top()+1, hash[:]
				log.Add(hash, &simplexpb.Block{Height: log.Top() + 1})
				log.Finalize(proof)
			})
		}
		lies["a made-up early block"] = func() {
			c.changeLog(v, func(log *blocklog.Log) {
				for height := log.Top() + 1; height <= log.Top()+2; height++ { // Another survivor may be a block ahead.
					hash := blocklog.Hash{2, byte(height)}
					log.Add(hash, &simplexpb.Block{Height: height})
					log.AddSigned([]order.Signed{{Height: height, Digest: hash[:], Anticipated: hash[:]}})
				}
			})
		}
	}
	for _, part := range []string{"state", "order", "archive"} {
		for _, fate := range []string{"gone", "old", "damaged"} {
			lies["its "+part+" is "+fate] = func() {
				c.befall(filepath.Join(v.Dir, part), fate, filepath.Join(old, part), filepath.Join(c.seats[0].Dir, part))
			}
		}
	}
	return lies
}

// Three survivors are honest, two disks are lost, and two operators lie. The cut must keep just what it would without the liars.
func TestTwoLiarsChangeNothingInWhatThreeSurvivorsRecover(t *testing.T) {
	eachEngine(t, func(c *cluster) {
		up, old := c.outgrown()
		honest, liars, lost := up[:3], up[3:], c.seats[5:]
		c.watchdog.Stop() // It would limit the number of seeds.
		c.forgetCertificates(honest...)
		c.loseFarewells(lost...)
		c.empty(lost...)
		sound := c.handIn(honest...)
		try := func(files []string) (validator.Findings, error) {
			request := validator.Recovery{Files: files, Cut: c.byCut(), AcceptDamage: true, DryRun: true, Scratch: c.t.TempDir()}
			return c.recover(request, lost[0])
		}
		want, err := try(sound)
		c.must(err)

		var files []string
		for seed := *firstLossSeed; seed < *firstLossSeed+*lossSeeds; seed++ {
			random, told := rand.New(rand.NewPCG(seed, 1)), map[string][]string{}
			for _, v := range liars {
				c.replaceFolder(v.Dir, honest[0].Dir)
				lies := c.lies(v, old)
				for _, name := range slices.Sorted(maps.Keys(lies)) { // What is made up comes first, and more often.
					if random.IntN(9) == 0 || name < "i" && random.IntN(3) == 0 {
						lies[name]()
						told[v.Name] = append(told[v.Name], name)
					}
				}
			}
			files = slices.Concat(sound, c.handIn(liars...))
			random.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
			got, err := try(files)
			if err != nil || got.Height != want.Height || !bytes.Equal(got.Draft.Cut.StateHash, want.Draft.Cut.StateHash) {
				c.t.Fatalf("seed %d, with %q, has another state at block %d than at %d without liars: %v",
					seed, told, got.Height, want.Height, err)
			}
		}

		c.watchdog.Reset(patience)
		request, rest := validator.Recovery{Files: files, Cut: c.byCut(), AcceptDamage: true}, slices.Concat(honest, lost)
		c.wantCut(0, validator.Entering, request, rest...)
		if count := c.countOf(lost[0]); count != c.count || c.isForged(lost[0]) {
			c.t.Errorf("the count is %d and not %d, or a key is forged", count, c.count)
		}
		c.start(rest...)
		c.ready(rest...)
	})
}
