package client_test

import (
	"bytes"
	"fmt"
	"testing"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/receipt"
)

// These time the SDK and the API alone: the scripted ledger orders and executes in no time.

var sizes = []int{1, 10_000}

func BenchmarkDo(b *testing.B) {
	for _, size := range []int{100, limits.ArgsBytes} {
		b.Run(fmt.Sprint(size, " bytes"), func(b *testing.B) {
			c, call := newScript(b).client(), pay("", alice)
			call.Args = bytes.Repeat([]byte{'1'}, size)
			for b.Loop() {
				must(c.Do(b.Context(), call))
			}
		})
	}
}

func BenchmarkSubmit(b *testing.B) {
	for _, size := range sizes {
		b.Run(fmt.Sprint(size, " calls"), func(b *testing.B) {
			c := newScript(b).client()
			for n := 0; b.Loop(); n++ {
				payMany(b, c, fmt.Sprint(n, "-"), size)
			}
		})
	}
}

func BenchmarkRead(b *testing.B) {
	for _, size := range sizes {
		b.Run(fmt.Sprint(size, " keys"), func(b *testing.B) {
			c, keys := newScript(b).client(), make([]string, size)
			for i := range keys {
				keys[i] = fmt.Sprint("cash/bank/", i)
			}
			for b.Loop() {
				must(c.Read(b.Context(), alice, keys...))
			}
		})
	}
}

func BenchmarkHistory(b *testing.B) {
	for _, size := range sizes {
		b.Run(fmt.Sprint(size, " calls"), func(b *testing.B) {
			c := newScript(b).client()
			payMany(b, c, "d", size)
			for b.Loop() {
				for _, err := range c.History(b.Context(), alice, "cash", client.Range{}) {
					must(0, err)
				}
			}
		})
	}
}

func BenchmarkVerifyFromGenesis(b *testing.B) {
	for _, handovers := range []int{0, 100} {
		b.Run(fmt.Sprint(handovers, " handovers"), func(b *testing.B) {
			s := newScript(b)
			for range handovers {
				s.rotate(6)
			}
			file := must(receipt.Marshal(must(s.client().Do(b.Context(), pay("d", alice))).Statement.Receipt()))
			for b.Loop() {
				must(must(receipt.FromGenesis(s.genesis.Bytes)).Verify(must(receipt.Unmarshal(file))))
			}
		})
	}
}
