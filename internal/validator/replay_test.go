package validator_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/blockpath"
)

// forgetCertificates leaves validators as a power cut may, without what they archived since their checkpoints.
func (c *cluster) forgetCertificates(validators ...*seated) {
	for _, v := range validators {
		checkpoint, _ := c.backUp(v)
		dir, synced := filepath.Join(v.Dir, "archive"), c.t.TempDir()
		past, err := archive.Open(dir, checkpoint.Height, 0)
		c.must(err)
		c.must(past.Export(1, checkpoint.Height, func(name string, _ int64, contents io.Reader) error {
			data, err := io.ReadAll(contents)
			return errors.Join(err, os.WriteFile(filepath.Join(synced, name), data, 0o600))
		}))
		c.must(errors.Join(past.Close(), os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(synced))))
	}
}

func TestALedgerThatComesBackWithAnotherContractStopsUntilItIsRepaired(t *testing.T) {
	for name, forget := range map[string]int{"by the archives": 0, "by the engines' logs": seven.Quorum} {
		t.Run(name, func(t *testing.T) {
			eachEngine(t, func(c *cluster) {
				up := c.seats[:seven.Quorum]
				c.start(up...)
				c.addAfterTheLastCheckpoint(up)
				c.forgetCertificates(up[:forget]...)
				for range 2 { // A start that fails must leave the evidence for the next.
					for _, v := range up {
						v.Contracts = counter(2)
					}
					c.start(up...)
					for _, v := range up {
						if err := v.wait(); !errors.Is(err, blockpath.ErrDiverged) || !strings.Contains(err.Error(), "the contracts") {
							c.t.Fatalf("%s ended with %v", v.Name, err)
						}
					}
				}
				for _, v := range up {
					v.Contracts = counter(1)
				}
				c.start(up...)
				c.add(0)
			})
		})
	}
}

func TestALedgerThatIsSplitFourToThreeGoesOnAtItsOperatorsWord(t *testing.T) {
	eachEngine(t, func(c *cluster) {
		odd, answered := c.seats[4:], make(chan error, 1)
		for _, v := range odd {
			v.Contracts = counter(2)
		}
		c.start(c.seats...)
		c.ready(c.seats...)
		go func() {
			_, err := c.client.Do(c.ctx, client.Call{
				Method: "main/counter.add", Signers: []client.Signer{alice}, Patience: patience, Args: []byte(`{"padding": ""}`),
			})
			answered <- err
		}()
		for _, v := range odd {
			c.until(v.Name+" warns of the split",
				func() bool { return strings.Contains(fmt.Sprint(v.health().Warnings), "no 5 validators") })
		}
		c.stop(odd...)
		for _, v := range odd {
			v.Contracts = counter(1)
		}
		c.start(odd[0])
		_, height, _ := strings.Cut(fmt.Sprint(odd[0].wait()), "--split-at ")
		if _, err := fmt.Sscan(height, &odd[0].SplitAt); err != nil {
			c.t.Fatalf("it ended with %v", odd[0].err)
		}
		c.start(odd[0])
		c.must(<-answered)
		c.start(odd[1:]...)
		c.ready(c.seats...)
		c.count++
		c.add(0)
	})
}

// addAfterTheLastCheckpoint commits a call and stops some validators, none of which has a checkpoint with that call.
func (c *cluster) addAfterTheLastCheckpoint(validators []*seated) {
	c.ready(validators...)
	c.stop(validators...)
	saved := c.t.TempDir()
	for _, v := range validators {
		c.must(os.CopyFS(filepath.Join(saved, v.Name), os.DirFS(filepath.Join(v.Dir, "state"))))
		v.LogBytes = 0
	}
	c.start(validators...)
	c.add(0)
	c.add(0) // Whoever certified the first has since had time to archive it.
	c.stop(validators...)
	for _, v := range validators {
		state := filepath.Join(v.Dir, "state")
		c.must(errors.Join(os.RemoveAll(state), os.Rename(filepath.Join(saved, v.Name), state)))
	}
}
