package client

import (
	"encoding/json"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/wire"
)

// The TypeScript SDK is tested with the same cases.
func TestThePortsWordsGiveOneFate(t *testing.T) {
	var cases []struct {
		Words []string
		Fate  string
	}
	text, err := os.ReadFile("testdata/fates.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &cases))
	for _, c := range cases {
		var words []wire.Booking
		for _, word := range c.Words {
			number, said := wire.Booking_value["BOOKING_"+strings.ToUpper(word)]
			words = append(words, map[bool]wire.Booking{true: wire.Booking(number), false: unheard}[said])
		}
		f := fateOf(make([]Order, len(words)), words, errNoAnswer)
		require.Equal(t, c.Fate == "booked", f.booked, c)
		var kind error
		if f.failure != nil {
			kind = f.failure.Kind
		}
		require.Equal(t, map[string]error{"split": ErrSplit, "unknown": ErrUnknown}[c.Fate], kind, c)
	}
}
