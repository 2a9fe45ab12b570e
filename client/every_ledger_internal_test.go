package client

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheWordOfEnoughLedgersExcusesASilentOne(t *testing.T) {
	for name, c := range map[string]struct {
		peers   map[string]peerList
		missing []string
	}{
		"all have expelled it":          {map[string]peerList{"a": {"c": true}, "b": {"c": true}}, nil},
		"one has not":                   {map[string]peerList{"a": {"c": true}, "b": {"c": false}}, []string{"c"}},
		"none has registered it":        {map[string]peerList{"a": {}, "b": {}}, []string{"c"}},
		"one would excuse all the rest": {map[string]peerList{"a": {"b": true, "c": true}}, []string{"b", "c"}},
		"one is not known":              {map[string]peerList{"a": {"d": true}, "b": {"d": false}, "c": {"e": true}}, []string{"d"}},
	} {
		silent := errors.New("silent")
		roll := rollCall{known: []string{"a", "b", "c"}, peers: c.peers, failures: map[string]error{"b": silent, "c": silent}}
		require.Equal(t, c.missing, slices.Sorted(maps.Keys(roll.result().Missing)), name)
	}
}
