package shipment

import (
	"context"
	"errors"
	"slices"
	"testing"

	"harbourline.example/calltree/wire"
)

func TestNoBlockIsAddedToAShelfBeforeItIsReleased(t *testing.T) {
	b := newLightBench(t)
	b.Found = func(*wire.Certificate) {}
	b.grow(2)
	b.restart()
	ended, end := context.WithCancel(t.Context())
	end()
	b.check(b.Shipper.Run(ended))
	b.grow(2)
	before := b.files("*/*")
	for range 2 {
		b.check(errors.Join(b.shipLog(t.Context()), b.shipTheRest(t.Context())))
		if now := b.files("*/*"); !slices.Equal(now, before) {
			t.Fatalf("the shelf had %v, and has %v", before, now)
		}
		b.ReleaseThrough(b.height - 1)
	}
	b.Release()
	b.settle()
}
