package certify_test

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/certify/blskey"
	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/wire"
)

var (
	consortium = bytes.Repeat([]byte{7}, 32)
	schemes    = []wire.Scheme{wire.Scheme_SCHEME_BLS, wire.Scheme_SCHEME_ED25519}
)

func eachScheme(t *testing.T, test func(*testing.T, *certifytest.Committee)) {
	t.Helper()
	for _, scheme := range schemes {
		t.Run(scheme.String(), func(t *testing.T) { test(t, certifytest.New("cash", scheme)) })
	}
}

func TestOnlyAQuorumOfTheSetCertifies(t *testing.T) {
	eachScheme(t, func(t *testing.T, c *certifytest.Committee) {
		header := []byte("header")
		altered := func(alter func(*wire.Certificate)) *wire.Certificate {
			certificate := c.Certify(header)
			alter(certificate)
			return certificate
		}
		cases := []struct {
			name        string
			certificate *wire.Certificate
			want        bool
		}{
			{"five", c.Certify(header), true},
			{"another five", c.Certify(header, 0, 2, 4, 5, 6), true},
			{"seven", c.Certify(header, 0, 1, 2, 3, 4, 5, 6), true},
			{"four", c.Certify(header, 0, 1, 2, 3), false},
			{"one of five from another set", c.Rotate(2).Certify(header), false},
			{"none", nil, false},
			{"changed header", altered(func(c *wire.Certificate) { c.Header = []byte("headed") }), false},
			{"other seats named", altered(func(c *wire.Certificate) { c.Signers <<= 1 }), false},
			{"an eighth seat", altered(func(c *wire.Certificate) { c.Signers |= 1 << 7 }), false},
			{"changed signature", altered(func(c *wire.Certificate) { c.Signature[9] ^= 1 }), false},
			{"longer signature", altered(func(c *wire.Certificate) { c.Signature = append(c.Signature, 0) }), false},
			{"infinity", altered(func(c *wire.Certificate) { c.Signature = append([]byte{0xc0}, make([]byte, 47)...) }), false},
		}
		var claims []certify.Claim
		for _, test := range cases {
			claims = append(claims, certify.Claim{Set: c.Set, Certificate: test.certificate})
		}
		verifier := certify.NewVerifier()
		together, remembered := verifier.Certificates(claims), verifier.Certificates(claims)
		for i, test := range cases {
			alone := certify.NewVerifier().Certificates(claims[i : i+1])[0]
			if alone != test.want || together[i] != test.want || remembered[i] != test.want {
				t.Errorf("%s: alone %v, together %v, remembered %v", test.name, alone, together[i], remembered[i])
			}
		}
		if got := certify.NewVerifier().Certificates(claims[:3]); slices.Contains(got, false) {
			t.Errorf("a batch of true claims gave %v", got)
		}
	})
}

func TestSwappedSignaturesDoNotCancelInABatch(t *testing.T) {
	c := certifytest.New("cash", wire.Scheme_SCHEME_BLS)
	a, b := c.Certify([]byte("a")), c.Certify([]byte("b"))
	a.Signature, b.Signature = b.Signature, a.Signature
	claims := []certify.Claim{{Set: c.Set, Certificate: a}, {Set: c.Set, Certificate: b}}
	if got := certify.NewVerifier().Certificates(claims); slices.Contains(got, true) {
		t.Errorf("got %v", got)
	}
}

func TestGatheringPassesOverBadShares(t *testing.T) {
	eachScheme(t, func(t *testing.T, c *certifytest.Committee) {
		verifier := certify.NewVerifier()
		for block := range 3 {
			header := []byte{byte(block)}
			before, _ := verifier.Work()
			gathering := verifier.Gather(c.Set, header)
			gathering.Add(0, []byte("garbage"))
			gathering.Add(1, c.Certify([]byte("another header"), 1).Signature)
			gathering.Add(9, nil)
			var certificate *wire.Certificate
			for seat := 2; seat < 7; seat++ {
				if certificate != nil {
					t.Fatalf("certified before seat %d", seat)
				}
				certificate = gathering.Add(seat, c.Certify(header, seat).Signature)
			}
			claims := []certify.Claim{{Set: c.Set, Certificate: certificate}}
			if certificate.GetSigners() != 0b1111100 || !certify.NewVerifier().Certificates(claims)[0] {
				t.Fatalf("got certificate %v", certificate)
			}
			if after, _ := verifier.Work(); block > 0 && after.Checks-before.Checks != 3 {
				t.Errorf("two known liars cost %d checks, want 3", after.Checks-before.Checks)
			}
		}
	})
}

func TestASumIsTrueOnlyIfItsSharesAre(t *testing.T) {
	eachScheme(t, func(t *testing.T, c *certifytest.Committee) {
		verifier, header, shares := certify.NewVerifier(), []byte("a header"), make([][]byte, 7)
		for seat := 1; seat < 7; seat++ {
			if sum := verifier.Gather(c.Set, header).Sum(shares); sum != nil != (seat > 5) {
				t.Fatalf("%d shares made %v", seat-1, sum)
			}
			shares[seat] = c.Certify(header, seat).Signature
		}
		sound := verifier.Gather(c.Set, header).Sum(shares)
		shares[3] = c.Certify([]byte("another header"), 3).Signature
		spoiled := verifier.Gather(c.Set, header).Sum(shares)
		if work, _ := verifier.Work(); work.Checks != 0 {
			t.Errorf("the sums took %d checks", work.Checks)
		}
		verdicts := verifier.Certificates([]certify.Claim{{Set: c.Set, Certificate: sound}, {Set: c.Set, Certificate: spoiled}})
		if sound.GetSigners() != 0b0111110 || !verdicts[0] || verdicts[1] {
			t.Errorf("the signers are %b, and the verdicts %v", sound.GetSigners(), verdicts)
		}
	})
}

func TestNothingIsVerifiedTwice(t *testing.T) {
	key := certifytest.Key("inst01")
	claims := make([]identity.Claim, 200)
	for i := range claims {
		claims[i].Digest[0] = byte(i / 2)
		claims[i].Signature, _ = identity.Sign(key, claims[i].Digest)
	}
	verifier := certify.NewVerifier()
	var group sync.WaitGroup
	for start := range 8 {
		group.Go(func() {
			if slices.Contains(verifier.Signatures(claims[start*10:]), false) {
				t.Error("a good signature was refused")
			}
		})
	}
	group.Wait()
	if _, work := verifier.Work(); work.Checks != 100 {
		t.Errorf("100 signatures took %d checks", work.Checks)
	}
	claims[0].Digest[1] = 1
	if verifier.Signatures(claims[:1])[0] {
		t.Error("a remembered signature stood for another digest")
	}
}

func TestFollowingHandovers(t *testing.T) {
	eachScheme(t, func(t *testing.T, first *certifytest.Committee) {
		second := first.Rotate(0, 1, 2, 3, 4, 5, 6)
		third := second.Rotate(3)
		one, two := first.Seal(consortium, &wire.Header{Next: second.Set}), second.Seal(consortium, &wire.Header{Next: third.Set})
		retired := &certifytest.Committee{Set: second.Set, Keys: first.Keys}
		for name, test := range map[string]struct {
			from      *certifytest.Committee
			handovers []*wire.Certificate
			reaches   uint64
			fails     bool
		}{
			"in order":           {first, []*wire.Certificate{one, two}, 2, false},
			"one already seen":   {second, []*wire.Certificate{one, two}, 2, false},
			"a gap":              {first, []*wire.Certificate{two}, 0, true},
			"retired keys":       {first, []*wire.Certificate{one, retired.Seal(consortium, &wire.Header{Next: third.Set})}, 1, true},
			"an ordinary header": {first, []*wire.Certificate{first.Seal(consortium, &wire.Header{})}, 0, true},
			"another consortium": {first, []*wire.Certificate{first.Seal([]byte("other"), &wire.Header{Next: second.Set})}, 0, true},
		} {
			set, err := certify.Follow(certify.NewVerifier(), consortium, test.from.Set, test.handovers)
			if set.Epoch != test.reaches || (err != nil) != test.fails {
				t.Errorf("%s: reached epoch %d with error %v", name, set.Epoch, err)
			}
		}
	})
}

func TestUnsoundSetIsRefusedEvenFromAQuorum(t *testing.T) {
	cash := certifytest.New("cash", wire.Scheme_SCHEME_BLS)
	good := cash.Set
	if err := certify.CheckSet(certify.NewVerifier(), good); err != nil {
		t.Fatal(err)
	}
	for want, spoil := range map[string]func(*wire.ValidatorSet){
		"has 3 validators":      func(s *wire.ValidatorSet) { s.Validators = s.Validators[4:] },
		"certificate scheme":    func(s *wire.ValidatorSet) { s.Scheme = 9 },
		"share a name or a key": func(s *wire.ValidatorSet) { s.Validators[1] = s.Validators[0] },
		"not Ed25519":           func(s *wire.ValidatorSet) { s.Validators[0].NodeKey = nil },
		"small order":           func(s *wire.ValidatorSet) { s.Validators[0].NodeKey = make([]byte, 32) },
		"not a valid point":     func(s *wire.ValidatorSet) { s.Validators[0].BlsKey = append([]byte{0xc0}, make([]byte, 95)...) },
		"proof of possession": func(s *wire.ValidatorSet) {
			s.Validators[0].BlsKey, s.Validators[0].BlsPossession = s.Validators[1].BlsKey, s.Validators[1].BlsPossession
		},
	} {
		set := proto.CloneOf(good)
		spoil(set)
		if err := certify.CheckSet(certify.NewVerifier(), set); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
		set.Epoch++
		handover := cash.Seal(consortium, &wire.Header{Next: set})
		if reached, _ := certify.Follow(certify.NewVerifier(), consortium, good, []*wire.Certificate{handover}); reached != good {
			t.Errorf("a handover was followed to a set that fails with %q", want)
		}
	}
}

func TestBLSKeyFile(t *testing.T) {
	path, key := filepath.Join(t.TempDir(), "bls.pem"), blskey.Generate()
	if err := key.Write(path); err != nil {
		t.Fatal(err)
	}
	read, err := blskey.Read(path)
	if err != nil || fmt.Sprint(read.Public()) != fmt.Sprint(key.Public()) {
		t.Errorf("read another key, or %v", err)
	}
}

func FuzzCertificate(f *testing.F) {
	var committees []*certifytest.Committee
	genuine := map[string]bool{}
	for _, scheme := range schemes {
		c := certifytest.New("cash", scheme)
		certificate := c.Seal(consortium, &wire.Header{Next: c.Rotate(1).Set})
		encoded, _ := proto.Marshal(certificate)
		f.Add(encoded)
		committees, genuine[string(certificate.Header)] = append(committees, c), true
	}
	verifier := certify.NewVerifier()
	f.Fuzz(func(t *testing.T, encoded []byte) {
		certificate := new(wire.Certificate)
		if proto.Unmarshal(encoded, certificate) != nil {
			return
		}
		for _, c := range committees {
			set, _ := certify.Follow(verifier, consortium, c.Set, []*wire.Certificate{certificate})
			if set != c.Set && !genuine[string(certificate.Header)] {
				t.Error("followed a handover that nobody signed")
			}
			gathering := verifier.Gather(c.Set, []byte("unsigned"))
			for seat := range 7 {
				if gathering.Add(seat, certificate.Signature) != nil {
					t.Error("certified a header that nobody signed")
				}
			}
		}
	})
}

func BenchmarkCertificates(b *testing.B) {
	for _, scheme := range schemes {
		c := certifytest.New("cash", scheme)
		b.Run(fmt.Sprintf("%v/sign", scheme), func(b *testing.B) {
			for b.Loop() {
				_, _ = c.Keys[0].Sign(scheme, consortium)
			}
		})
		for _, size := range []int{1, 5} {
			b.Run(fmt.Sprintf("%v/verify%d", scheme, size), func(b *testing.B) {
				verifier, claims := certify.NewVerifier(), make([]certify.Claim, size)
				for n := 0; b.Loop(); n++ {
					b.StopTimer()
					for i := range claims {
						claims[i] = certify.Claim{Set: c.Set, Certificate: c.Certify(fmt.Append(nil, n, i))}
					}
					b.StartTimer()
					verifier.Certificates(claims)
				}
			})
		}
	}
}
