package main

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/golang/snappy"
	"golang.org/x/sync/errgroup"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/scenario/inmemory"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/store"
)

// A recording is a folder with a summary. For each ledger it has a store with the first state, and a file of compressed
// payloads, each after its size.
const (
	summaryFile  = "summary.json"
	stateSuffix  = ".state"
	blocksSuffix = ".blocks"
	sizeBytes    = 4
)

type summary struct {
	Settings settings
	Deals    int
	// Digests are those of the ledgers' last blocks.
	Digests map[string][]byte
}

// quietRounds is how many blocks are recorded after the last tree has been decided, so that every commit is applied.
const quietRounds = 4

func record(dir string, s settings, names []string, out io.Writer) error {
	genesis, lines, err := s.lines()
	if err != nil {
		return err
	}
	config, err := s.consortium(genesis)
	if err != nil {
		return err
	}
	load, err := inmemory.Prepare(config, lines, s.BlockMs)
	if err != nil {
		return err
	}
	ledgers := load.Ledgers
	if err := os.Mkdir(dir, 0o755); err != nil {
		return err
	}
	for _, name := range names {
		at := slices.IndexFunc(ledgers, func(l *testbed.Ledger) bool { return l.Name == name })
		if at < 0 {
			return fmt.Errorf("there is no ledger %q", name)
		}
		if err := writeState(filepath.Join(dir, name+stateSuffix), ledgers[at].Store); err != nil {
			return err
		}
	}
	whole, outcomes := summary{Settings: s, Deals: load.Calls, Digests: map[string][]byte{}}, map[string]int{}
	blocks := make([][]byte, len(ledgers))
	for quiet := 0; !load.AllSent() || quiet < quietRounds; {
		payloads, results := load.NextPayloads(), make([]*ledger.Result, len(ledgers))
		var all errgroup.Group
		for i, l := range ledgers {
			all.Go(func() (err error) {
				if len(payloads[i].Calls) > limits.Requests {
					return fmt.Errorf("a block takes %d calls at most: lower -rate or -block-ms", limits.Requests)
				}
				results[i], err = l.Execute(payloads[i])
				if slices.Contains(names, l.Name) {
					packed := snappy.Encode(nil, testbed.Encode(payloads[i]))
					blocks[i] = append(binary.BigEndian.AppendUint32(blocks[i], uint32(len(packed))), packed...)
				}
				return err
			})
		}
		if err := all.Wait(); err != nil {
			return err
		}
		quiet++
		for i, result := range results {
			whole.Digests[ledgers[i].Name] = result.Header.StateDigest
			if len(result.View.Undecided) > 0 {
				quiet = 0
			}
			for _, leaf := range result.Leaves {
				if outcome := leaf.GetOutcome(); outcome != nil {
					outcomes[strings.TrimSpace(outcome.Status.String()+" "+outcome.GetFault().GetCode())]++
				}
			}
		}
	}
	for _, outcome := range slices.Sorted(maps.Keys(outcomes)) {
		fmt.Fprintln(out, outcomes[outcome], outcome)
	}
	encoded, err := json.Marshal(whole)
	for i, l := range ledgers {
		if blocks[i] != nil {
			err = errors.Join(err, os.WriteFile(filepath.Join(dir, l.Name+blocksSuffix), blocks[i], 0o644))
		}
	}
	return errors.Join(err, os.WriteFile(filepath.Join(dir, summaryFile), encoded, 0o644))
}

func openState(dir string) (*store.Store, error) {
	return store.Open(store.Options{Dir: dir, Log: slog.Default(), Failed: func(err error) { panic(err) }})
}

func writeState(dir string, first testbed.Store) error {
	state, err := openState(dir)
	if err != nil {
		return err
	}
	first.Scan("", "", func(key string, value []byte) bool {
		state.Set(key, value)
		err = state.Spill()
		return err == nil
	})
	return errors.Join(err, state.Settle(context.Background()), state.Commit(state.Freeze(), []byte("first")), state.Close())
}
