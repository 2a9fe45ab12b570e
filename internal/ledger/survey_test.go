package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/long"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func TestASurveyHasTimersAndOnlyOpenDraftsAndThoseOnlyForAValidator(t *testing.T) {
	w := newWorld(t, "a f 0", nil)
	drafts := map[string]*wire.Call{}
	for _, id := range []string{"open", "committed", "rejected", "withdrawn", "expired"} {
		call := w.joint(id, map[bool]string{false: "many t 3 900000 [ add f 1 ]", true: "reject no"}[id == "rejected"])
		call.ContractVersion, drafts[id] = 1, call
		if id == "expired" {
			call.ExpiresMs = w.nowMs + 1000
		}
		w.does("bob", sending(call, "bob"), id)
	}
	w.pass(2000)
	w.does("bob", withdrawing(drafts["withdrawn"]), "withdrawn")
	w.submit(drafts["committed"])
	w.submit(drafts["rejected"])
	w.settle()
	a := w.ledger("a")
	found := a.View().Survey(a.Store, "s", true)
	require.Len(t, found.Drafts.Uses, 1)
	require.Equal(t, "1 alice/open", fmt.Sprint(found.Drafts.Uses[0].Count, " ", found.Drafts.Uses[0].Example))
	require.EqualValues(t, 3, found.Timers.Uses[0].Count)
	require.Len(t, found.Records, 1)
	require.True(t, found.Records[0].Balance && !found.MoreRecords)
	require.Nil(t, a.View().Survey(a.Store, "s", false).Drafts)
	require.Empty(t, a.View().Survey(a.Store, "other", true).Drafts.Uses)
	for scans := range 30 {
		require.NotPanics(t, func() { a.View().Survey(&cutShort{a.Store, scans}, "s", true) })
	}
}

// cutShort seems empty after some scans, as a validator's snapshot does once the asker has hung up.
type cutShort struct {
	ledger.Scanner
	scans int
}

func (c *cutShort) Scan(prefix, after string, yield func(string, []byte) bool) {
	c.scans--
	if c.scans >= 0 {
		c.Scanner.Scan(prefix, after, yield)
	}
}

// sortedKeys is a store whose keys all have one value. It counts the keys that it yields.
type sortedKeys struct {
	keys  []string
	value []byte
	read  int
}

func (s *sortedKeys) Scan(prefix, after string, yield func(string, []byte) bool) {
	i, _ := slices.BinarySearch(s.keys, max(prefix, after+"\x00"))
	for s.read++; i < len(s.keys) && strings.HasPrefix(s.keys[i], prefix) && yield(s.keys[i], s.value); i++ {
		s.read++
	}
}

func (s *sortedKeys) survey() *wire.SurveyResponse {
	slices.Sort(s.keys)
	s.keys = slices.Compact(s.keys)
	return (&ledger.View{Validators: &wire.ValidatorSet{Ledger: "a"}}).Survey(s, "c", false)
}

func TestASampleFindsRareKeysWithoutReadingTheRest(t *testing.T) {
	t.Parallel()
	rare := []string{"c/account", "c/account/treasury", "c/config", "c/zone/1"}
	store := &sortedKeys{keys: append(rare[:4:4], "cc/other"), value: hold.Balance(1)}
	for i := range 300_000 {
		store.keys = append(store.keys, fmt.Sprintf("c/account/inst%02d:%d", i%40, i))
	}
	found, owners := store.survey(), map[string]bool{}
	for _, r := range found.Records {
		owner, _, _ := strings.Cut(r.Key, ":")
		owners[owner] = true
	}
	require.Len(t, owners, len(rare)+40)
	require.True(t, found.MoreRecords)
	require.Greater(t, len(found.Records), limits.SurveyRecords*9/10)
	require.Less(t, store.read, 20*limits.SurveyRecords)
}

func TestASampleIsBoundedAndSaysWhetherItIsWhole(t *testing.T) {
	t.Parallel()
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		store := &sortedKeys{value: hold.Record(make([]byte, 1<<random.IntN(17)))}
		for range 1 << random.IntN(14) {
			key, letters := []byte("c/"), 1<<random.IntN(9)
			for range 1 + random.IntN(12) {
				key = append(key, byte(255-random.IntN(letters)))
			}
			store.keys = append(store.keys, string(key))
		}
		found, distinct := store.survey(), map[string]bool{}
		for _, r := range found.Records {
			distinct[r.Key] = true
		}
		require.NotEmpty(t, distinct, seed)
		require.Len(t, found.Records, len(distinct), seed)
		require.Equal(t, len(distinct) < len(store.keys), found.MoreRecords, seed)
		require.LessOrEqual(t, len(distinct), limits.SurveyRecords, seed)
		require.Less(t, found.SizeVT(), limits.APIReplyBytes/3, seed)
	}
}

func TestTimersPastTheLimitAreSampled(t *testing.T) {
	long.Test(t)
	t.Parallel()
	store := &sortedKeys{value: hold.Record(testbed.Encode(&ledgerpb.SetTimer{Method: "m"}))}
	for i := range limits.SurveyTimers {
		store.keys = append(store.keys, fmt.Sprint(request.TimerPrefix, "c/accrue/", i))
	}
	require.False(t, store.survey().Timers.More)
	store.keys = append(store.keys, request.TimerPrefix+"c/mature/1")
	found := store.survey().Timers
	require.True(t, found.More)
	require.EqualValues(t, len(store.keys), found.Uses[0].Count)
}
