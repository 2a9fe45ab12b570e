package mark_test

import (
	"errors"
	"path/filepath"
	"testing"

	"harbourline.example/calltree/internal/testing/knownbug"
	"harbourline.example/calltree/internal/validator/mark"
)

func TestAMachineThatIsPutBackWithItsMarkIsStale(t *testing.T) {
	m := machine{t, filepath.Join(t.TempDir(), "mark"), t.TempDir()}
	m.must(mark.Unused(m.file))
	m.run()
	markBack, stampBack := m.keep(m.file), m.keep(m.stamp())
	m.run()
	markBack()
	stampBack()
	var verdict error
	if !m.read().Stale() {
		verdict = errors.New("the old machine passes")
	}
	knownbug.Expect(t, verdict, "the old machine passes")
}
