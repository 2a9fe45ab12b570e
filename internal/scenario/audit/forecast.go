package audit

import (
	"fmt"

	"harbourline.example/calltree/internal/scenario/serial"
	"harbourline.example/calltree/internal/scenario/workload"
)

// Forecast is what a call does. Values are JSON.
type Forecast struct {
	Result string
	Moves  map[string]int64
	Writes map[string]string
}

// Foresee works out a sale, a loan, a remittance or a transfer that finds its cargo, tariff and rate as they were at genesis.
func Foresee(line *workload.Line, genesis workload.Genesis) (Forecast, error) {
	call, faults := parseCall(line, genesis)
	if faults != 0 {
		return Forecast{}, fmt.Errorf("%s would be rejected: %s", line.ID, faults)
	}
	c := &commit{call: call, Commit: serial.Commit{Name: line.ID}, claimed: claims{Version: 1}}
	tariff, _ := genesis.Value(c.key(workload.TariffKey, c.country)).(workload.Tariff)
	rate, _ := genesis.Value(c.key(workload.RateKey, c.currency)).(workload.Rate)
	e := c.effects(tariff.Bps, rate.Rate, title{})
	f := Forecast{Result: c.expectedResult(e), Moves: map[string]int64{}, Writes: map[string]string{}}
	for _, changed := range e.changes {
		f.Moves[changed.key] = changed.delta.Int64()
	}
	e.insert(c.dealName(), func(key, text string) { f.Writes[key] = text })
	if c.trades() {
		sold := c.moved(title{})
		f.Writes[c.key(workload.CargoKey, c.cargo)] = cargoText(sold)
		if sold.lien() {
			f.Writes[c.key(workload.LoanKey, c.cargo)] = loanText(sold)
		}
	}
	return f, nil
}
