package validator_test

import (
	"crypto"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/wire"
)

func counterVersions(versions ...uint32) (definitions []contract.Definition) {
	for _, version := range versions {
		definition := counter(1)[0]
		definition.Version = version
		definitions = append(definitions, definition)
	}
	return definitions
}

func (c *cluster) activate(version uint32) { c.schedule(version, 0) }

func (c *cluster) schedule(version uint32, height uint64) {
	var keys []crypto.Signer
	for _, v := range c.seats {
		keys = append(keys, v.Keys.Node)
	}
	decree, err := request.SignDecree(&wire.Proposal{
		Version: limits.Version, Consortium: c.seats[0].Genesis.ID, Ledger: "main", Number: c.decrees,
		Change: &wire.Proposal_Activation{Activation: &wire.Activation{
			Contract: &wire.ContractVersion{Name: "counter", Version: version}, Height: height,
		}},
	}, keys...)
	c.must(err)
	c.enact(decree)
	c.decrees++
}

func TestBinaryThatHasDroppedAnOldVersionRecoversFromAnEmptyDisk(t *testing.T) {
	eachEngine(t, func(c *cluster) {
		var lead atomic.Int64
		for _, v := range c.seats {
			v.Contracts, v.LogBytes = counterVersions(1, 2, 3), validator.DefaultLogBytes
			v.Clock = func() time.Time { return time.Now().Add(time.Duration(lead.Load())) }
		}
		c.start(c.seats...)
		for _, version := range []uint32{2, 3} {
			c.add(0)
			c.activate(version)
		}
		lead.Add(int64(limits.CheckpointEveryMs * time.Millisecond)) // It brings a checkpoint.
		c.add(0)

		// One lacks the version of the genesis, and the other one that it meets on the way.
		wiped := c.seats[5:]
		c.stop(wiped...)
		wiped[0].Contracts, wiped[1].Contracts = counterVersions(3), counterVersions(1, 3)
		for _, v := range wiped {
			c.must(os.RemoveAll(v.Dir))
		}
		c.start(wiped...)
		c.ready(wiped...)
		c.stop(c.seats[:2]...)
		c.add(0)
	})
}

func TestBinaryThatHasDroppedAVersionWhichWasTakenBackRecovers(t *testing.T) {
	eachEngine(t, func(c *cluster) {
		var lead atomic.Int64
		for _, v := range c.seats {
			v.Contracts, v.LogBytes = counterVersions(1, 2), validator.DefaultLogBytes
			v.Clock = func() time.Time { return time.Now().Add(time.Duration(lead.Load())) }
		}
		c.start(c.seats...)
		c.ready(c.seats...)
		// One is only down meanwhile, and the other loses its disk.
		away := c.seats[5:]
		c.stop(away...)
		for _, version := range []uint32{2, 1} {
			c.activate(version)
			c.add(0)
		}
		lead.Add(int64(limits.CheckpointEveryMs * time.Millisecond)) // It brings a checkpoint.
		c.add(0)

		c.must(os.RemoveAll(away[0].Dir))
		for _, v := range away {
			v.Contracts = counterVersions(1)
		}
		c.start(away...)
		c.ready(away...)
		c.stop(c.seats[:2]...)
		c.add(0)
	})
}

func TestBinaryThatLacksTheVersionInUseStopsWhenNoSnapshotIsOnOffer(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	v := c.seats[0]
	v.Contracts = nil
	c.start(v)
	if err := v.wait(); err == nil || !strings.Contains(err.Error(), "needs version 1 of contract counter") {
		t.Errorf("it ended with %v", err)
	}
}

// The ledger stands still, so no snapshot comes.
func TestBinariesThatAllHaveOnlyALaterVersionStop(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	var tries [seven.Seats]searches
	for seat, v := range c.seats {
		v.Contracts, v.Log = counterVersions(2), slog.New(slog.NewTextHandler(&tries[seat], nil))
	}
	c.start(c.seats...)
	for seat, v := range c.seats {
		c.until(v.Name+" has stopped", v.hasEnded)
		if err := v.wait(); err == nil || !strings.Contains(err.Error(), "needs version 1 of contract counter") {
			t.Errorf("%s ended with %v", v.Name, err)
		}
		if made := tries[seat].Load(); made*3000 < 2*limits.BusyCheckpointMs {
			t.Errorf("%s gave up after %d searches of 3 s, before a busy ledger would have made two checkpoints", v.Name, made)
		}
	}
}

// It cannot learn whether the ledger still uses the version.
func TestBinaryThatHasOnlyALaterVersionWaitsWhileItIsCutOff(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	v, tries := c.seats[0], &searches{}
	v.Contracts, v.Log = counterVersions(2), slog.New(slog.NewTextHandler(tries, nil))
	c.start(v)
	c.until("it has tried more often than one that stops", func() bool {
		return tries.Load() > validator.FruitlessTries || v.hasEnded()
	})
	if v.hasEnded() {
		t.Errorf("it ended with %v", v.wait())
	}
}

// searches is a log that counts how often a validator has looked for a snapshot in place of a version.
type searches struct{ atomic.Int64 }

func (s *searches) Write(line []byte) (int, error) {
	s.Add(int64(strings.Count(string(line), "this binary lacks a version")))
	return len(line), nil
}

func (v *seated) hasEnded() bool {
	select {
	case <-v.ended:
		return true
	default:
		return false
	}
}

func TestBinaryThatLacksTheVersionInUseStopsAndNamesIt(t *testing.T) {
	eachEngine(t, func(c *cluster) {
		for _, v := range c.seats {
			v.Contracts = counterVersions(1, 2)
		}
		lacking := slices.Clone(c.seats[5:])
		lacking[0].Contracts, lacking[1].Contracts = counterVersions(1), counterVersions(1, 3)
		c.start(c.seats...)
		c.ready(c.seats...)
		c.activate(2)
		for _, v := range lacking {
			if err := v.wait(); err == nil || !strings.Contains(err.Error(), "needs version 2 of contract counter") {
				c.t.Errorf("%s ended with %v", v.Name, err)
			}
		}
	})
}

func TestCheckWantsTheContractsThatAreActiveOrScheduled(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	v := c.seats[0]
	want := func(lacking string, versions ...uint32) {
		t.Helper()
		config := v.Config
		config.Contracts = counterVersions(versions...)
		if err := validator.CheckData(config); (err == nil) != (lacking == "") || !strings.Contains(fmt.Sprint(err), lacking) {
			t.Errorf("with versions %v: %v", versions, err)
		}
	}
	want("version 1 of contract counter")
	want("", 2) // It would take a snapshot.

	up := c.seats[:seven.Quorum]
	for _, v := range up {
		v.Contracts = counterVersions(1, 2, 3)
	}
	c.start(up...)
	c.activate(2)
	c.schedule(3, 1<<40)
	c.awaitCheckpoint(v)
	c.stop(v)
	want("version 2 of contract counter", 1, 3)
	want("version 3 of contract counter", 1, 2)
	want("", 2, 3)
}
