package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

func TestAPortQueryStatesItsFormatOnlyToALedgerThatCanReadThat(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	c := s.client()
	stated := func() (formats []uint32) {
		must(c.AskPort(patient(t), alice, "cash", &wire.PortQuery{Port: "core", Action: &wire.PortQuery_OpenAfter{}}))
		s.with(func() { formats, s.portFormats = s.portFormats, nil })
		return formats
	}
	s.with(func() { s.statesFormat = 7 })
	require.NotContains(t, stated(), uint32(limits.Format))
	s.with(func() { s.statesFormat = limits.Format })
	require.Contains(t, stated(), uint32(limits.Format))
}
