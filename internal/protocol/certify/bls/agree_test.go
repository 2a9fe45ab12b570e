package bls_test

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"

	"harbourline.example/calltree/internal/protocol/certify/bls"
)

// crooked returns claims that make sums double or cancel, and whose x has limbs that are empty or full.
func crooked() []signed {
	var all []signed
	for n := range 3 {
		s := sign(fmt.Sprint("message ", n/2), n%2)
		negated, otherKey := flip(s.signature, 0, 0x20), [][]byte{flip(s.keys[0], 0, 0x20)}
		all = append(all, s, s, s, signed{"negated", s.keys, s.message, negated}, signed{"both negated", otherKey, s.message, negated})
	}
	for bit := 0; bit < 381; bit += 52 {
		for offset := range int64(3) {
			var x fp.Element
			x.SetBigInt(new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), uint(bit)), big.NewInt(offset)))
			for range 2 {
				encoded := x.Neg(&x).Bytes()
				all = append(all, signed{"an edge", all[0].keys, all[0].message, flip(encoded[:curve.SizeOfG1AffineCompressed], 0, 0x80)})
			}
		}
	}
	return all
}

func TestCrookedBatchesGetBlstsVerdictsOnManyGoroutines(t *testing.T) {
	bls.OnEachPath(t, func(t *testing.T) {
		var claims []bls.Claim
		var verdicts []bool
		known := prepared{}
		for _, s := range crooked() {
			claims, verdicts = append(claims, known.claim(s)), append(verdicts, s.byBlst())
		}
		var group sync.WaitGroup
		for seed := range uint64(4) {
			group.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				for range 15 {
					var batch []bls.Claim
					var want []bool
					for range random.IntN(20) {
						n := random.IntN(1 + random.IntN(len(claims)))
						batch, want = append(batch, claims[n]), append(want, verdicts[n])
					}
					if got := bls.Verify(bls.Signing, batch); !slices.Equal(got, want) {
						t.Errorf("got %v, want %v", got, want)
					}
				}
			})
		}
		group.Wait()
	})
}
