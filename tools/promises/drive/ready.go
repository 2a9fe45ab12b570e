package drive

import (
	"context"
	"fmt"
	"time"

	"harbourline.example/calltree/tools/promises/record"
)

const (
	// staleAfter is from docs/validator.md.
	staleAfter = 6 * time.Second
	// homeWithin allows for seat 0 to have lost the lead a few times, since each doubles its wait.
	homeWithin = 40 * time.Second
)

// stall leaves a ledger without a quorum for so long that none of its validators may call itself ready.
func (a *author) stall(ledger string) []beat {
	noneReady := func(r *run, ctx context.Context) error {
		for _, validator := range must(r.main.Validators(ledger)) {
			if health, err := validator.Health(ctx); err == nil {
				r.expect(record.Ready, validator.Name+" is ready without a quorum", fmt.Sprint(health.Ready), "false")
			}
		}
		return nil
	}
	return []beat{{commands: []string{"split " + ledger}, rest: staleAfter + soon, then: noneReady}, a.beat(time.Second, "heal")}
}

// homecoming restarts a ledger's preferred leader, which must then get the lead back.
func (a *author) homecoming() []beat {
	ledger := pick(a, ledgers...)
	home := func(r *run, ctx context.Context) error {
		leader := r.leader(ctx, ledger)
		for end := time.Now().Add(homeWithin); leader != 0 && time.Now().Before(end); leader = r.leader(ctx, ledger) {
			time.Sleep(sampleEvery)
		}
		r.expect(record.Ready, "the leader of "+ledger+" once seat 0 is back", fmt.Sprint(leader), "0")
		return nil
	}
	return []beat{a.beat(soon, "kill "+ledger+" 0"), {commands: []string{"recover " + ledger}, then: home}}
}
