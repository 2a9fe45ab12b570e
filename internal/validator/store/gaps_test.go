package store_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestDeletedKeysAreWalkedOverOnce(t *testing.T) {
	const keys, scans = 5000, 200
	first := func(string, []byte) bool { return false }
	for name, c := range map[string]struct {
		onDisk bool
		// live is written last, and from is where each scan begins.
		live string
		from func(scan int) string
	}{
		"in a layer":                {false, "", func(int) string { return "" }},
		"on disk":                   {true, "", func(int) string { return "" }},
		"behind a key in a layer":   {true, "c/q/0", func(int) string { return "" }},
		"before a key in a layer":   {true, "c/q/z", func(int) string { return "" }},
		"from ever earlier places":  {true, "", func(scan int) string { return fmt.Sprintf("c/q/%05d", (scans-scan)*keys/scans) }},
		"from places in no order":   {false, "", func(scan int) string { return fmt.Sprintf("c/q/%05d", scan*7919%keys) }},
		"from just before each gap": {true, "", func(scan int) string { return fmt.Sprintf("c/q/%05d", keys/2-scan) }},
	} {
		s := open(t, options("state", vfs.NewMem()))
		for i := range keys {
			s.Set(fmt.Sprintf("c/q/%05d", i), []byte("v"))
		}
		must(t, s.Commit(s.Freeze(), []byte("record")))
		for i := range keys {
			s.Delete(fmt.Sprintf("c/q/%05d", i))
		}
		if c.onDisk {
			must(t, s.Commit(s.Freeze(), []byte("record")))
		}
		if c.live != "" {
			s.Set(c.live, []byte("v"))
		}
		for scan := range scans {
			s.Scan("c/q/", c.from(scan), first)
		}
		s.Scan("c/q/", "c/q/0", first)
		// On disk a key and its deletion are two entries.
		if got := s.Skipped(); got < keys || got > 2*keys+20*scans {
			t.Errorf("%s: %d scans walked over %d of %d deleted keys", name, scans, got, keys)
		}
		must(t, s.Close())
	}
}

func TestScansFindWhatIsWrittenIntoGaps(t *testing.T) {
	for seed := range uint64(10) {
		random, s, want := rand.New(rand.NewPCG(seed, 0)), open(t, options("state", vfs.NewMem())), model{}
		key := func(i int) string { return fmt.Sprintf("%c/%03d", 'a'+i/300%2, i%300) }
		for range 600 {
			at := random.IntN(600)
			switch random.IntN(8) {
			case 0, 1:
				for i := range random.IntN(60) {
					s.Delete(key(at + i))
					delete(want, key(at+i))
				}
			case 2, 3:
				for i := range 1 + random.IntN(2)*random.IntN(30) {
					s.Set(key(at+i), []byte("v"))
					want[key(at+i)] = "v"
				}
			case 4:
				must(t, s.Commit(s.Freeze(), []byte("record")))
			default:
				prefix, after, limit := key(at)[:random.IntN(5)], key(random.IntN(600))[:random.IntN(6)], 1+random.IntN(40)
				var got []string
				s.Scan(prefix, after, func(key string, value []byte) bool { return collect(&got)(key, value) && len(got) < limit })
				if all := want.scan(prefix, after); !slices.Equal(got, all[:min(limit, len(all))]) {
					t.Fatalf("seed %d: %q after %q gave %q, want %d of %q", seed, prefix, after, got, limit, all)
				}
			}
		}
		must(t, s.Close())
	}
}
