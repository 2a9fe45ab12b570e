package main

import (
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/validator/crew"
)

// tools/replay.sh replaces this file in a release that has no threads.

// lendThreads lends every thread for every block, as a validator does whose ledger is at its ceiling.
func (p *player) lendThreads() {
	all := crew.New(max(p.threads, 1))
	all.Begin(time.Now(), false)
	p.config.Crew = all
}

func (p *player) count(result *ledger.Result) {
	p.tried, p.accepted = p.tried+result.Trials.Tried, p.accepted+result.Trials.Accepted
}
