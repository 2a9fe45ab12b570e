// Promises checks a calltree binary against what its manual promises, from the outside. It was written without sight of
// the system's code. See journal/independent-check.md.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"harbourline.example/calltree/promises/drive"
	"harbourline.example/calltree/promises/judge"
)

func main() {
	binary := flag.String("calltree", "bin/calltree", "the binary to check, with calltree-liar beside it")
	seed := flag.Uint64("seed", rand.Uint64N(1_000_000), "chooses the calls and the faults")
	rate := flag.Int("rate", 200, "calls a second")
	only := flag.Int("only", 0, "run only this scenario, from 1 to 4")
	flag.Parse()
	all := scenarios(*seed, *rate)
	if *rate < 1 || *only < 0 || *only > len(all) || flag.NArg() > 0 {
		flag.Usage()
		os.Exit(2)
	}

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	var failures error
	for i, s := range all {
		if (*only == 0 || *only == i+1) && ctx.Err() == nil {
			fmt.Printf("Scenario %d of seed %d: %s, %s, liars %t\n", i+1, *seed, s.Engine, s.Scheme, s.Liars)
			failures = errors.Join(failures, check(ctx, *binary, s))
		}
	}
	failures = errors.Join(failures, ctx.Err())
	stop()
	if failures != nil {
		fmt.Fprintln(os.Stderr, failures)
		os.Exit(1)
	}
}

// scenarios pairs each engine with each scheme. Odd seeds swap which pairs get the liars.
func scenarios(seed uint64, rate int) []drive.Scenario {
	schemes := []string{"ed25519", "bls"}
	var all []drive.Scenario
	for round, liars := range []bool{false, true} {
		for i, engine := range []string{"simplex", "comet"} {
			all = append(all, drive.Scenario{
				Engine: engine, Scheme: schemes[(round+i+int(seed%2))%2], Liars: liars, Seed: seed*4 + uint64(len(all)), Rate: rate,
			})
		}
	}
	return all
}

// check keeps the record and the validators' folders if anything is wrong.
func check(ctx context.Context, binary string, s drive.Scenario) error {
	folder, err := os.MkdirTemp("", "promises-")
	if err != nil {
		return err
	}
	began := time.Now()
	record, err := drive.Run(ctx, binary, filepath.Join(folder, "net"), s)
	printFigures(record)
	if err == nil {
		report := judge.Check(record)
		printReport(report, time.Since(began))
		if len(report.Violations) == 0 {
			return os.RemoveAll(folder)
		}
		err = fmt.Errorf("%d violations", len(report.Violations))
	}
	text, encodeErr := json.Marshal(record)
	saveErr := os.WriteFile(filepath.Join(folder, "record.json"), text, 0o600)
	return errors.Join(fmt.Errorf("%w; the evidence is in %s", err, folder), encodeErr, saveErr)
}
