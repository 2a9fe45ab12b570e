package validator_test

import (
	"bytes"
	"reflect"
	"testing"

	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/validator"
)

func TestALeaverWhoseKeysAreErasedVerifiesItsBackup(t *testing.T) {
	eachEngine(t, func(c *cluster) {
		v := c.stoppedWithCalls()[0]
		leaver := v.Config
		leaver.Keys = certify.Keys{}
		_, backup := c.backUp(v)
		want, err := c.verify(backup, 0)
		c.must(err)
		found, err := validator.Verify(leaver, bytes.NewReader(backup), validator.Trial{Scratch: c.t.TempDir()})
		if c.must(err); !reflect.DeepEqual(found, want) {
			c.t.Errorf("it found %+v, and a seat found %+v", found, want)
		}
	})
}
