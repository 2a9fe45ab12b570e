package comet

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"harbourline.example/calltree/internal/protocol/limits"
)

func payloadAt(height uint64) string { return strings.Repeat(string(rune('a'+height%26)), 20_000) }

// A flipped bit anywhere may cost blocks, but never stops the log from opening or returns a wrong one.
func TestDamageIsNeverReadAsABlock(t *testing.T) {
	const blocks = 20
	whole := t.TempDir()
	log := openTestLog(t, whole)
	for height := uint64(1); height <= blocks; height++ {
		must(t, log.saveDecision(chainAt(height).decision(payloadAt(height))))
		if height == blocks/2 {
			must(t, log.db.Flush())
		}
	}
	must(t, log.close())
	files, err := os.ReadDir(whole)
	must(t, err)

	lost := 0
	for _, file := range files {
		data, err := os.ReadFile(filepath.Join(whole, file.Name()))
		must(t, err)
		for at := 3; at < len(data); at += len(data)/8 + 1 {
			dir := t.TempDir()
			must(t, os.CopyFS(dir, os.DirFS(whole)))
			data[at] ^= 1
			must(t, os.WriteFile(filepath.Join(dir, file.Name()), data, 0o600))
			data[at] ^= 1
			log, err := openLog(dir, quiet)
			if err != nil {
				t.Errorf("byte %d of %s: %v", at, file.Name(), err)
				continue
			}
			for height := uint64(1); height <= blocks; height++ {
				if decision := log.decision(height); decision == nil {
					lost++
				} else if string(decision.Payload) != payloadAt(height) || !chainAt(height).proves(decision) {
					t.Errorf("byte %d of %s changed block %d", at, file.Name(), height)
				}
			}
			must(t, log.close())
		}
	}
	if lost == 0 {
		t.Error("no damage reached a block")
	}
}

func TestUnreadableSettingsAreDamageToo(t *testing.T) {
	dir := t.TempDir()
	must(t, openTestLog(t, dir).close())
	settings, err := filepath.Glob(filepath.Join(dir, "OPTIONS-*"))
	must(t, err)
	must(t, os.WriteFile(settings[0], []byte("[Options]\ncomparer=garbled\n"), 0o600))
	if log, err := openLog(dir, quiet); err != nil || log.close() != nil {
		t.Errorf("the log was not started afresh: %v", err)
	}
}

func TestPruningLastsAndKeepsTheRest(t *testing.T) {
	dir := t.TempDir()
	log := openTestLog(t, dir)
	for height := uint64(1); height <= 3; height++ {
		must(t, log.saveDecision(chainAt(height).decision("")))
	}
	must(t, log.prune(3))
	must(t, log.close())
	log = openTestLog(t, dir)
	defer log.close()
	if log.base.Load() != 3 || log.decision(2) != nil || log.decision(3) == nil {
		t.Errorf("the base is %d, and blocks 2 and 3 are %v and %v", log.base.Load(), log.decision(2), log.decision(3))
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	dir := t.TempDir()
	log := openTestLog(t, dir)
	header, err := binary.Append(nil, binary.BigEndian, logHeader{Version: limits.OrderVersion + 1})
	must(t, err)
	must(t, log.db.Set(headerKey, header, pebble.Sync))
	must(t, log.close())
	if _, err := openLog(dir, quiet); err == nil || !strings.Contains(err.Error(), "format 2") {
		t.Errorf("got %v, want an error that names the format", err)
	}
}

// A founder that rebuilds its state opens its engine at height 0. A laggard takes a snapshot only if three say that they
// have pruned.
func TestAValidatorThatStartsBelowWhatItHasPrunedStillSaysSo(t *testing.T) {
	d := drive(t, 0)
	for height := uint64(1); height <= 9; height++ {
		must(t, d.log.saveDecision(chainAt(height).decision(payloadAt(height))))
	}
	must(t, d.log.prune(7))
	must(t, d.replay(t.Context()))
	must(t, d.log.readHeader())
	if base := d.log.base.Load(); base != 7 {
		t.Errorf("it offers the blocks from %d on, and has those from 7 on", base)
	}
}

func TestBlocksFetchedAgainFromBelowTheBaseArePruned(t *testing.T) {
	dir := t.TempDir()
	log := openTestLog(t, dir)
	must(t, log.prune(7))
	must(t, log.close())
	log = openTestLog(t, dir) // as a validator does that rebuilds its state
	defer log.close()
	for height := uint64(1); height <= 9; height++ {
		must(t, log.saveDecision(chainAt(height).decision(payloadAt(height))))
	}
	for _, below := range []uint64{3, 8} {
		must(t, log.prune(below))
		for height := uint64(1); height <= 9; height++ {
			if kept := log.decision(height) != nil; kept != (height >= below) {
				t.Errorf("after pruning below %d, block %d is kept: %v", below, height, kept)
			}
		}
		if base := log.base.Load(); base != max(7, below) {
			t.Errorf("after pruning below %d, the base is %d", below, base)
		}
	}
}
