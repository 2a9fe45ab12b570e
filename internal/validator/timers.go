package validator

import (
	"fmt"
	"strings"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/reason"
)

// notableTimerLag is more than a restart or a change of leader leaves.
const notableTimerLag = time.Minute

func timerWarnings(timers ledger.TimerView) (warnings []string) {
	if timers.LagMs >= notableTimerLag.Milliseconds() {
		warnings = append(warnings, fmt.Sprintf("%sthey are %d minutes behind, after an outage or a leap of the clocks; "+
			"if the time is right, see `propose timers --catch-up`",
			reason.LateTimers, timers.LagMs/time.Minute.Milliseconds()))
	} else if timers.LateMs >= notableTimerLag.Milliseconds() {
		warnings = append(warnings, fmt.Sprintf("%sone has been due for over %d min, since many are due or it is refused; see `timers`",
			reason.LateTimers, timers.LateMs/time.Minute.Milliseconds()))
	}
	if timers.Stuck > 0 {
		warnings = append(warnings, fmt.Sprintf("%s%d keep being refused, or may have fired in lost blocks; `timers` says why",
			reason.LateTimers, timers.Stuck))
	}
	if len(timers.Held) > 0 {
		warnings = append(warnings, fmt.Sprintf("%slost blocks may have removed those under %.200q; `propose timers` releases them",
			reason.LateTimers, strings.Join(timers.Held, ", ")))
	}
	if len(timers.HeldFor) > 0 {
		warnings = append(warnings, fmt.Sprintf("%sthose that reach %s are held, since a cut there may have lost a payment; "+
			"`propose timers` releases them", reason.LateTimers, strings.Join(timers.HeldFor, " or ")))
	}
	return warnings
}

func (s scrape) putTimers(timers ledger.TimerView) {
	s.put("timers", "Contracts' timers that have not ended.", float64(timers.Count))
	s.put("timers_stuck", "Those that have been refused for half a minute, or may have fired in lost blocks.", float64(timers.Stuck))
	s.put("timers_held_prefixes", "The prefixes under which timers are held after a cut.", float64(len(timers.Held)))
	s.put("timers_lag_seconds", "The age of the oldest timer that is due, or how far the timers' clock is behind.",
		float64(timers.LateMs)/1000)
}
