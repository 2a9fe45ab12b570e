package validator_test

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/iotest"

	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/validator"
)

func TestOnlyWrongBytesMakeABackupFileDamaged(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "simplex")
	up := c.seats[:seven.Quorum]
	c.start(up...)
	c.checkpointed(up...)
	c.stopTogether(up...)
	_, backup := c.backUp(up[0])

	for _, padding := range []int{3, 64 << 10} {
		if _, err := c.verify(slices.Concat(backup, make([]byte, padding)), 0); err != nil {
			t.Errorf("with %d zeros after its end: %v", padding, err)
		}
	}
	starved := io.MultiReader(bytes.NewReader(backup[:len(backup)-4]), iotest.ErrReader(syscall.ENOMEM))
	_, err := validator.Verify(up[0].Config, starved, validator.Trial{Scratch: t.TempDir()})
	if !errors.Is(err, syscall.ENOMEM) || strings.Contains(err.Error(), "damaged") {
		t.Errorf("trouble on this machine gave %v", err)
	}
	backup[len(backup)-6] ^= 1 // This is in the checksum.
	if _, err := c.verify(backup, 0); err == nil || !strings.Contains(err.Error(), "damaged") {
		t.Errorf("a wrong checksum gave %v", err)
	}
}
