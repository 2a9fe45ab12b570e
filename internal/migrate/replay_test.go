package migrate_test

import (
	"bytes"
	"path/filepath"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/harbourline"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/migrate"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/firststate"
	"harbourline.example/calltree/internal/protocol/genesis"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

type memory struct{ testbed.Store }

func (memory) Spill() error { return nil }

// recording is one of the ledgers of testdata/deals.tar.zst, with the payloads and headers that are still to come.
type recording struct {
	*migrate.Ledger
	config ledger.Config
	rest   []byte
}

func recordings(t *testing.T) map[string]*recording {
	dir := unpack(t, "deals")
	file, err := genesis.Parse(read(t, dir, "genesis.pb"))
	must(t, err)
	all := map[string]*recording{}
	for _, founding := range file.Ledgers {
		name, state := founding.Validators.Ledger, memory{testbed.Store{}}
		_, err := firststate.Import(t.Context(), filepath.Join(dir, "state", name+".jsonl"), name, state)
		must(t, err)
		r := &recording{rest: read(t, dir, "state", name+".blocks"), config: ledger.Config{
			Consortium: file.ID, Genesis: file.Genesis, Ledger: founding, Store: state,
			Verifier: certify.NewVerifier(), Contracts: harbourline.Contracts(),
		}}
		r.Ledger, err = migrate.Open(r.config, nil)
		must(t, err)
		all[name] = r
	}
	return all
}

func (r *recording) next() []byte {
	field, size := protowire.ConsumeBytes(r.rest)
	r.rest = r.rest[size:]
	return field
}

func (r *recording) execute(t *testing.T, payload []byte) *ledger.Result {
	block := ledger.Decode(r.config.Consortium, r.config.Ledger.Validators.Ledger, payload, r.config.Verifier)
	result, err := r.Execute(payload, block)
	must(t, err)
	return result
}

func TestOldBlocksAreReplayedToTheirHeaders(t *testing.T) {
	t.Parallel()
	for name, r := range recordings(t) {
		for len(r.rest) > 0 {
			result := r.execute(t, r.next())
			if !bytes.Equal(result.HeaderBytes, r.next()) {
				t.Fatalf("block %d of %s has another header than it had. Its leaves are %v", result.View.Height, name, result.Leaves)
			}
			// Any state can be converted, and doing so changes nothing.
			if inspection := r.Inspect(); inspection.Height != result.View.Height {
				t.Fatalf("%s is inspected at height %d, not %d", name, inspection.Height, result.View.Height)
			}
			if result.View.Height%7 == 0 {
				var err error
				r.Ledger, err = migrate.Open(r.config, r.Save())
				must(t, err)
			}
		}
		if height := r.View().Height; height < 20 {
			t.Errorf("%s has only %d blocks", name, height)
		}
	}
}

// Under 84d74fa a lying leader could order this, and it was certified as an empty block.
func TestOldPayloadThatClaimsTheNewFormatIsNoSwitch(t *testing.T) {
	t.Parallel()
	r, payload := recordings(t)["cash"], &wire.Payload{}
	for len(payload.Readings) < seven.Quorum {
		must(t, proto.Unmarshal(r.next(), payload))
		r.next()
	}
	payload.Version = limits.SharedFormat
	if header := r.execute(t, testbed.Encode(payload)).Header; header.Version != limits.FirstVersion {
		t.Fatalf("the header has version %d", header.Version)
	}
}

// Two liars could sign readings of a later format, long before anyone else has upgraded.
func TestOnlyThreeSeatsTakeALedgerOutOfFormatOne(t *testing.T) {
	t.Parallel()
	ledgers, err := testbed.New(testbed.Config{Ledgers: []testbed.LedgerConfig{{Name: "a", Format: 4}}})
	must(t, err)
	a := ledgers[0]
	a.Config.Genesis.Version = limits.FirstVersion
	r := &recording{config: a.Config}
	r.Ledger, err = migrate.Open(r.config, nil)
	must(t, err)
	readings := a.Readings(testbed.StartMs)
	for seats, want := range []uint32{1, 1, 1, limits.SharedFormat} {
		payload := &wire.Payload{Version: limits.SharedFormat, Readings: slices.Concat(readings[:seats], readings[:seats])}
		if got := r.execute(t, testbed.Encode(payload)).View.Format; got != want {
			t.Fatalf("after the readings of %d seats, the ledger is in format %d", seats, got)
		}
	}
}

func TestALedgerThatJoinsAConsortiumOfFormatOneKeepsItsLimits(t *testing.T) {
	t.Parallel()
	planned := &wire.Limits{BytesPerRoot: 1_000_000, BlockSteps: 50_000}
	ledgers, err := testbed.New(testbed.Config{Ledgers: []testbed.LedgerConfig{{Name: "a", Format: 4, Limits: planned}}})
	must(t, err)
	a := ledgers[0]
	a.Config.Genesis.Version = limits.FirstVersion
	r := &recording{config: a.Config}
	r.Ledger, err = migrate.Open(r.config, nil)
	must(t, err)
	payload := &wire.Payload{Version: limits.SharedFormat, Readings: a.Readings(testbed.StartMs)}
	if got := r.execute(t, testbed.Encode(payload)).View.Limits; !proto.Equal(got, limits.WithDefaults(planned)) {
		t.Errorf("it runs with %v", got)
	}
}
