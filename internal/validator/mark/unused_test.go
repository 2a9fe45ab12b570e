package mark_test

import (
	"os"
	"path/filepath"
	"testing"

	"harbourline.example/calltree/internal/validator/mark"
)

func TestANewcomersUnusedMarkIsKnownForACopyByItsOwnStamp(t *testing.T) {
	m := machine{t, filepath.Join(t.TempDir(), "node.key.mark"), t.TempDir()}
	m.must(mark.Unused(m.file))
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
