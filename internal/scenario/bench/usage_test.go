package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASeatsTimeCountsForTheLeadersOnlyWhileItLeads(t *testing.T) {
	start, u := time.Unix(1000, 0), new(Usage)
	for second := range 4 {
		used := map[seat]float64{{"cash", 0}: float64(second), {"cash", 1}: float64(10 * second), {"fx", 0}: float64(100 * second)}
		u.samples = append(u.samples, cpuSample{start.Add(time.Duration(second) * time.Second), used})
	}
	u.chargeLeaders(start, []Term{{Ledger: "cash"}, {Ledger: "cash", FromMs: 2100, Seat: 1}, {Ledger: "fx"}})
	require.InDelta(t, 1+1+10+300, u.LeaderCPUSeconds, 0.001)
}
