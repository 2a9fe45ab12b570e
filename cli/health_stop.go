package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"harbourline.example/calltree/internal/ops/watch"
	"harbourline.example/calltree/wire"
)

// stopVerdict is the answer of health --can-stop.
type stopVerdict struct {
	Ledger    string `json:"ledger"`
	Validator string `json:"validator"`
	Seat      int    `json:"seat"`
	Safe      bool   `json:"safe"`
	// Spare is how many more seats could fail meanwhile.
	Spare  int    `json:"spare"`
	Reason string `json:"reason,omitempty"`
}

// canStop fails unless a validator's ledger would go on without it, now or before the wait is over.
func (s *session) canStop(ctx context.Context, ledgers []string, target string, wait time.Duration, asJSON bool) error {
	until := time.Now().Add(wait)
	for pause := firstHealthPause; ; pause = min(2*pause, lastHealthPause) {
		s.RefreshLedgers(ctx, ledgers...)
		v, err := s.findSeat(ledgers, target)
		if err != nil {
			return err
		}
		health := watch.Ledger(ctx, s.Client, watch.Asker{}, v.Ledger)
		if v.Seat >= len(health.Seats) || health.Validators.Validators[v.Seat].Name != v.Validator {
			return fmt.Errorf("the seats of %s are changing: ask again", v.Ledger)
		}
		v.Spare, err = health.Spare(v.Seat)
		v.Safe = err == nil
		if v.Safe || ctx.Err() != nil || time.Now().After(until) {
			return s.printVerdict(v, err, asJSON)
		}
		time.Sleep(min(pause, time.Until(until)))
	}
}

func (s *session) findSeat(ledgers []string, target string) (stopVerdict, error) {
	number, err := strconv.Atoi(target)
	var found []stopVerdict
	for _, ledger := range ledgers {
		validators := s.Trust().Validators(ledger).GetValidators()
		seat := slices.IndexFunc(validators, func(v *wire.Validator) bool { return v.Name == target })
		if seat < 0 && err == nil && number < len(validators) {
			seat = number
		}
		if seat >= 0 {
			found = append(found, stopVerdict{Ledger: ledger, Validator: validators[seat].Name, Seat: seat})
		}
	}
	switch len(found) {
	case 0:
		return stopVerdict{}, usageError("--can-stop: %.80q is not the name or the number of a seat", target)
	case 1:
		return found[0], nil
	}
	return stopVerdict{}, usageError("--can-stop: several ledgers have a seat %s, so name one", target)
}

func (s *session) printVerdict(v stopVerdict, unsafe error, asJSON bool) error {
	if unsafe != nil {
		v.Reason = unsafe.Error()
		unsafe = fmt.Errorf("do not stop %s (seat %d of %s): %w", v.Validator, v.Seat, v.Ledger, unsafe)
	}
	if asJSON {
		return errors.Join(printJSON(s.out, v), unsafe)
	}
	if v.Safe {
		meanwhile := "No other seat may fail"
		if v.Spare > 0 {
			meanwhile = fmt.Sprintf("It bears the loss of %d more", v.Spare)
		}
		fmt.Fprintf(s.out, "%s goes on without %s (seat %d). %s until that is back.\n", v.Ledger, v.Validator, v.Seat, meanwhile)
	}
	return unsafe
}
