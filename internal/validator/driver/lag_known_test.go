package driver

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/testing/knownbug"
)

// The API answers delegates unless Lags is true. The block that the driver misses may revoke one.
func TestAValidatorThatHasMissedABlockAnswersNoDelegate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d Driver
		d.progress.note(&Executed{Result: &ledger.Result{View: new(ledger.View)}, At: time.Now(), current: true, levelAt: time.Now()})
		var verdict error
		if time.Sleep(5 * time.Second); !d.Lags() {
			verdict = errors.New("5 s after it was cut off, it still answers delegates")
		}
		knownbug.Expect(t, verdict, "still answers delegates")
		time.Sleep(2 * time.Second)
		require.True(t, d.Lags())
	})
}
