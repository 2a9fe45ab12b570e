package mark_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/validator/mark"
)

func TestANewcomersUnusedMarkIsKnownForACopyByItsOwnStamp(t *testing.T) {
	m := machine{t, filepath.Join(t.TempDir(), "node.key.mark"), t.TempDir()}
	m.must(mark.Unused(m.file, nil))
	reboot := m.keep(m.file)
	m.run()
	m.run()
	if reboot(); !m.read().PassesForUnused(false) {
		t.Error("a key that has voted may keep a mark with which an emptied folder would be sound")
	}

	newKey, err := mark.Read(m.file, m.votes, mark.Owner{Ledger: "consortium/cash", Key: []byte{2}})
	m.must(err)
	m.must(os.WriteFile(m.stamp(), []byte("consortium/cash 3\n"), 0o600))
	if newKey.PassesForUnused(false) || m.read().PassesForUnused(false) {
		t.Error("a new key is refused beside a copy of a peer's folder")
	}
}

func TestAnUnusedMarkSaysNothingOfOtherKeys(t *testing.T) {
	made, sealed := mark.Pair([]byte{1}, []byte{2}), mark.Pair([]byte{1}, []byte{3})
	for _, startedEarly := range []bool{false, true} {
		m := machine{t, filepath.Join(t.TempDir(), "node.key.mark"), t.TempDir()}
		m.must(mark.Unused(m.file, made))
		open := func(pair []byte) *mark.Mark {
			found, err := mark.Read(m.file, m.votes, mark.Owner{Ledger: "consortium/cash", Key: []byte{1}, Pair: pair})
			m.must(err)
			return found
		}
		if open(made).Stale() {
			t.Fatal("new keys cannot found a ledger")
		}
		if startedEarly {
			m.must(open(made).Begin())
		}
		old := open(sealed)
		if m.must(old.Begin()); !old.Stale() || !open(sealed).Stale() {
			t.Fatal("an empty folder of older keys is sound")
		}
		if m.must(old.Renew()); open(sealed).Stale() {
			t.Error("it stays stale once it has caught up")
		}
	}
}

func TestAMarkIsLostOnceTheLedgerListsOtherKeysThanItWasMadeFor(t *testing.T) {
	made, listed := mark.Pair([]byte("node"), []byte("new")), mark.Pair([]byte("node"), []byte("old"))
	file, votes := filepath.Join(t.TempDir(), "mark"), t.TempDir()
	read := func() *mark.Mark {
		m, err := mark.Read(file, votes, mark.Owner{Ledger: "cash", Key: []byte("node"), Pair: made})
		require.NoError(t, err)
		return m
	}
	loses := func(m *mark.Mark, pair []byte) bool {
		lost, err := m.Listed(pair)
		require.NoError(t, err)
		return lost
	}
	require.NoError(t, mark.Unused(file, made))
	m := read()
	require.NoError(t, errors.Join(m.Begin(), m.Advance()))
	require.False(t, loses(m, made) || m.Stale())
	require.True(t, loses(m, listed) && m.Stale() && read().Stale())
	require.NoError(t, m.Renew())
	m = read()
	require.False(t, loses(m, listed) || m.Stale())
}
