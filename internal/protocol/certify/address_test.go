package certify_test

import (
	"strings"
	"testing"

	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/wire"
)

func TestAddressesAreBoundedAndAreHostAndPort(t *testing.T) {
	longest := strings.Repeat(strings.Repeat("a", 63)+".", 3) + strings.Repeat("a", 61) + ".:65535"
	for cause, addresses := range map[string][]string{
		"":                 {"cash_1.example:7001", "example.:1", "192.0.2.1:1", "[2001:db8::1]:65535", longest},
		"the limit is 260": {"a" + longest, strings.Repeat("a", 262<<10) + ":1"},
		"names no host":    {":1", "0.0.0.0:1", "[::]:1", "[::ffff:0.0.0.0]:1", "[fe80::1%eth0]:1"},
		"not host:port": {
			"", "a", "a:", "a:0", "a:65536", "a:+1", "a:1 ", " a:1", "a b:1", "a\n:1", "a..b:1", "a/b:1", "a@b:1", "[a]:1",
			"[a:b]:1", "2001:db8::1:1", "https://a:1", "bänk:1", strings.Repeat("a", 64) + ":1",
		},
	} {
		for _, address := range addresses {
			for _, validator := range []*wire.Validator{
				{PeerAddress: address, ApiAddress: "a:1"}, {PeerAddress: "a:1", ApiAddress: address},
			} {
				err := certify.CheckAddresses(validator)
				if (err == nil) != (cause == "") || err != nil && !strings.Contains(err.Error(), cause) {
					t.Errorf("%.80q: got %v, want %q", address, err, cause)
				}
			}
		}
	}
}

func TestOnlyFormat1SeatsABadAddress(t *testing.T) {
	for _, version := range []uint32{1, 2} {
		first := certifytest.New("cash", wire.Scheme_SCHEME_ED25519)
		odd := first.Rotate(0)
		odd.Set.Validators[0].ApiAddress = "a b:1"
		chain := certifytest.NewChain(consortium, first)
		chain.Version = version
		chain.HandOver(&wire.Header{}, odd)
		chain.Version = 2
		chain.HandOver(&wire.Header{}, odd.Rotate(1))
		if _, err := certify.Follow(certify.NewVerifier(), consortium, first.Set, chain.Handovers); (err == nil) != (version == 1) {
			t.Errorf("format %d: %v", version, err)
		}
	}
}
