package validator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/ledger"
)

func TestHealthWarnsOfATimerThatIsAMinuteLateWhileTheirClockIsRight(t *testing.T) {
	require.Empty(t, timerWarnings(ledger.TimerView{Count: 1, LateMs: 59_000}))
	warnings := timerWarnings(ledger.TimerView{Count: 1, LateMs: 75_000})
	require.Len(t, warnings, 1)
	require.Contains(t, warnings[0], "timers are late: one has been due for over 1 min")
}
