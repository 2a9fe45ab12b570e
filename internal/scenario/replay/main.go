// Command replay measures the ceiling of one ledger on one machine.
//
// It first records the blocks that a consortium would make at any rate, by running one replica of each ledger in memory on a
// simulated clock. It then takes one ledger's blocks through a validator's own stages as fast as they will go: decoding,
// executing, sealing, the archive and checkpoints. Signatures are the testbed's, and there is no engine, link or API.
//
//	replay record -dir FOLDER -load standard -rate 100000 -seconds 3
//	replay play -dir FOLDER -ledger cash -threads 8
//
// A replay fails unless it ends with the digest of its recording.
package main

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"runtime"
	"strings"
)

func main() {
	if err := run(os.Args[1:], os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, "replay:", err)
		os.Exit(1)
	}
}

func run(args []string, out io.Writer) error {
	if len(args) == 0 || args[0] != "record" && args[0] != "play" {
		return errors.New("the first argument must be record or play")
	}
	flags := flag.NewFlagSet(args[0], flag.ContinueOnError)
	dir := flags.String("dir", "recording", "the folder of the recording")
	if args[0] == "play" {
		p := &player{out: out}
		flags.StringVar(&p.name, "ledger", "cash", "the ledger to replay")
		flags.IntVar(&p.threads, "threads", runtime.GOMAXPROCS(0), "how many threads may execute a block")
		flags.StringVar(&p.profile, "profile", "", "write a CPU profile to this file")
		if err := flags.Parse(args[1:]); err != nil {
			return err
		}
		return p.play(*dir)
	}
	var s settings
	flags.StringVar(&s.Load, "load", "standard", "a named workload, or one of script, chains, dry and counters")
	flags.Float64Var(&s.Rate, "rate", 100_000, "deals a second")
	flags.Float64Var(&s.Seconds, "seconds", 3, "how long the load lasts")
	flags.Int64Var(&s.BlockMs, "block-ms", 50, "the time between blocks")
	flags.IntVar(&s.Cargoes, "cargoes", 0, "the size of the registry, if that is more than the deals need")
	flags.Uint64Var(&s.Seed, "seed", rand.Uint64(), "the seed of the load")
	flags.StringVar(&s.Limits, "limits", "{}", `limits that replace the raised ones, such as {"block_steps": 400000}`)
	ledgers := flags.String("ledgers", "cash,title", "the ledgers to record")
	if err := flags.Parse(args[1:]); err != nil {
		return err
	}
	if s.Rate*s.Seconds < 1 || s.BlockMs < 1 {
		return errors.New("the rate, the seconds and the time between blocks must be positive")
	}
	return record(*dir, s, strings.Split(*ledgers, ","), out)
}
