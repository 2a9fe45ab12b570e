package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/client"
)

func TestAListingOfTimersNamesTheFormatThatItNeeds(t *testing.T) {
	t.Parallel()
	b := newBank(t, 0)
	b.format = 4
	b.found(0)
	b.credit("bob", 1)
	require.ErrorContains(t, firstError(b.client().Timers(patient(t), bob, client.Listing{Prefix: "cash"})), "format 7")
}
