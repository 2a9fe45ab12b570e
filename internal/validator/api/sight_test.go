package api

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/changelog"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// banksView lets everybody see every statement, and read only the balance bank/open.
func banksView(t *testing.T) *ledger.View {
	ledgers, err := testbed.New(testbed.Config{Members: []string{"bob"}, Ledgers: []testbed.LedgerConfig{{
		Name: "cash", Contracts: []contract.Definition{{Name: "bank", Version: 1, Program: contract.Native{
			Readable: func(_, key string) bool { return key == "open" }, Statements: func(_, _ string) bool { return true },
		}}},
	}}})
	require.NoError(t, err)
	return ledgers[0].View()
}

func sightOf(t *testing.T, view *ledger.View, key []byte) *sight {
	who := viewer{name: "bob", key: key}
	require.NoError(t, who.judgeBy(view))
	reader, current := view.Reader(who.name)
	require.True(t, current)
	return newSight(view, who, reader, "")
}

func TestAPostingSaysIfItsBalanceMayNotBeRead(t *testing.T) {
	view := banksView(t)
	piece := &changelog.Piece{Postings: []*wire.BalanceChange{{Key: "bank/open", Balance: 1}, {Key: "bank/shut", Balance: 2}}}
	shown := sightOf(t, view, view.Members["bob"].PublicKey).postings(piece)
	require.Len(t, shown, 2)
	require.True(t, !shown[0].Gone && shown[1].Gone && shown[1].Balance == 2, shown)
	require.False(t, piece.Postings[1].Gone, "other readers share the piece")
}

func TestTheRulesOfADelegateChangeWithItsMembersRole(t *testing.T) {
	view, key := banksView(t), []byte("the clerk's")
	view.Delegates = map[string][]*wire.Delegate{"bob": {{
		Name: "clerk", PublicKey: key, Reads: []string{"cash/bank/"}, ExpiresMs: math.MaxInt64,
	}}}
	before := sightOf(t, view, key).fingerprint
	view.Members["bob"].Auditor = true
	require.NotEqual(t, before, sightOf(t, view, key).fingerprint)
}

func TestTheRulesChangeWithTheSwitchToFormat8(t *testing.T) {
	view := banksView(t)
	key := view.Members["bob"].PublicKey
	after := sightOf(t, view, key).fingerprint
	view.Format = 7
	require.NotEqual(t, after, sightOf(t, view, key).fingerprint)
}
