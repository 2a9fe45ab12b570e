package client_test

import (
	"testing"
)

func TestAContractsVersionIsLearntAfterMissedRotations(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	c := s.client()
	for seat := range 3 {
		s.rotate(seat)
	}
	for method, want := range map[string]uint32{"cash/bank.pay": 2, "cash/other.pay": 0, "nowhere/bank.pay": 0} {
		if got := c.ContractVersion(patient(t), alice, method); got != want {
			t.Errorf("%s has version %d, want %d", method, got, want)
		}
	}
}
