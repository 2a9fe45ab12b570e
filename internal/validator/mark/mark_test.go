package mark_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"harbourline.example/calltree/internal/validator/mark"
	"harbourline.example/calltree/wire"
)

// machine has a key's mark and a folder of votes.
type machine struct {
	*testing.T
	file, votes string
}

func (m machine) must(err error) {
	m.Helper()
	if err != nil {
		m.Fatal(err)
	}
}

func (m machine) read() *mark.Mark {
	found, err := mark.Read(m.file, m.votes, mark.Owner{Ledger: "consortium/cash", Key: []byte{1}})
	m.must(err)
	return found
}

// run starts a validator, which votes and saves a checkpoint.
func (m machine) run() *mark.Mark {
	running := m.read()
	m.must(running.Begin())
	m.must(os.WriteFile(filepath.Join(m.votes, "log"), []byte("votes"), 0o600))
	m.must(running.Advance())
	return running
}

func (m machine) stop() {
	m.must(m.run().Leave([]*wire.Certificate{{Signers: 1}}, func(string) error { return nil }))
}

// keep returns a function that puts a file back as it is now.
func (m machine) keep(path string) func() {
	contents, err := os.ReadFile(path)
	m.must(err)
	return func() { m.must(os.WriteFile(path, contents, 0o600)) }
}

func (m machine) stamp() string { return filepath.Join(m.votes, mark.Stamp) }

func (m machine) empty() {
	m.must(os.RemoveAll(m.votes))
	m.must(os.Mkdir(m.votes, 0o700))
}

func TestWhichFoldersAreStale(t *testing.T) {
	for name, test := range map[string]struct {
		story           func(machine)
		stale, farewell bool
	}{
		"a new key":                {story: func(machine) {}},
		"a founding tried again":   {story: func(m machine) { m.must(m.read().Begin()); m.empty() }},
		"a kill":                   {story: func(m machine) { m.run() }},
		"a clean stop":             {story: machine.stop, farewell: true},
		"a kill after a stop":      {story: func(m machine) { m.stop(); m.must(m.read().Begin()); m.empty() }, stale: true},
		"emptied after a stop":     {story: func(m machine) { m.stop(); m.empty() }, stale: true, farewell: true},
		"then started":             {story: func(m machine) { m.stop(); m.empty(); m.run() }, stale: true, farewell: true},
		"then allowed to vote":     {story: func(m machine) { m.stop(); m.empty(); m.must(m.read().Withdraw()) }, stale: true},
		"then healed":              {story: func(m machine) { m.stop(); m.empty(); m.must(m.read().Renew()) }},
		"then recovered":           {story: func(m machine) { m.stop(); m.empty(); m.must(m.read().Restamp()) }, farewell: true},
		"a folder put back":        {story: func(m machine) { m.run(); back := m.keep(m.stamp()); m.run(); back() }, stale: true},
		"a mark put back":          {story: func(m machine) { m.run(); back := m.keep(m.file); m.run(); back() }, stale: true},
		"a copied key":             {story: func(m machine) { m.run(); m.must(os.Remove(m.file)) }, stale: true},
		"and an empty folder":      {story: func(m machine) { m.must(os.Remove(m.file)); m.run() }, stale: true},
		"another consortium's key": {story: func(m machine) { m.must(os.WriteFile(m.file, []byte("other/cash 9"), 0o600)) }},
		"a power cut between the two writes": {story: func(m machine) {
			running := m.run()
			back := m.keep(m.file)
			m.must(running.Advance())
			back()
		}},
		"a start that ends before the count has risen": {story: func(m machine) {
			m.stop()
			starting := m.read()
			m.must(os.RemoveAll(m.votes))
			if starting.Begin() == nil {
				m.Fatal("it has begun with no stamp")
			}
			m.empty()
		}, stale: true, farewell: true},
		"a log that its engine has thrown away": {story: func(m machine) {
			running := m.run()
			m.empty()
			m.must(running.Opened())
			m.must(running.Advance())
		}, stale: true},
		"a peer's folder with the same count": {story: func(m machine) {
			m.run()
			m.empty()
			theirs := filepath.Join(m.TempDir(), "mark")
			m.must(mark.Unused(theirs, nil))
			peer, err := mark.Read(theirs, m.votes, mark.Owner{Ledger: "consortium/cash", Key: []byte{2}})
			m.must(err)
			m.must(peer.Advance())
			m.run()
		}, stale: true},
		"an earlier release's folder": {story: func(m machine) {
			m.run()
			m.must(os.Remove(m.file))
			m.must(os.Remove(m.stamp()))
			m.run()
		}, stale: true},
	} {
		t.Run(name, func(t *testing.T) {
			m := machine{t, mark.Beside(filepath.Join(t.TempDir(), "node.key")), t.TempDir()}
			m.must(mark.Unused(m.file, nil))
			test.story(m)
			farewell, err := m.read().Farewell()
			m.must(err)
			if stale := m.read().Stale(); stale != test.stale || (farewell != nil) != test.farewell {
				t.Errorf("stale is %v, and the farewell is %v", stale, farewell)
			}
		})
	}
}

func TestAKeyServesALaterLedgerUnderOneGenesis(t *testing.T) {
	m := machine{t, filepath.Join(t.TempDir(), "mark"), t.TempDir()}
	m.must(mark.Unused(m.file, nil))
	under := func(founding byte) (*mark.Mark, error) {
		m.empty()
		return mark.Read(m.file, m.votes, mark.Owner{Ledger: "consortium/freight", Founding: []byte{founding}})
	}
	mistaken, err := under(1)
	m.must(err)
	m.must(mistaken.Begin()) // It finds no peers, and so has no checkpoint.
	running, err := under(2)
	m.must(err)
	m.must(running.Advance())
	if _, err := under(1); !errors.Is(err, mark.ErrOtherFounding) {
		t.Error("under another genesis, it got", err)
	}
}
