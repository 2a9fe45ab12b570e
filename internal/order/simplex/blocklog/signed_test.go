package blocklog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harbourline.example/calltree/internal/order"
)

func TestSignatureOfAnAnticipatedBlockBindsNoOtherBlock(t *testing.T) {
	config, anticipated, other := Config{FS: vfs.NewMem(), Dir: "log", FileBytes: 1 << 20}, hashAt(1), hashAt(2)
	l := must(Open(config))
	l.AddSigned([]order.Signed{
		{Height: 1, Digest: []byte("early"), Anticipated: anticipated[:]},
		{Height: 2, Digest: []byte("early"), Anticipated: anticipated[:]},
		{Height: 2, Digest: []byte("final")},
	})
	if err := l.Close(); err != nil {
		t.Fatal(err)
	}
	l = must(Open(config))
	got := [...]string{string(l.Signed(1, anticipated)), string(l.Signed(1, other)), string(l.Signed(2, other))}
	if want := [...]string{"early", "", "final"}; got != want {
		t.Errorf("the log gives back %q, want %q", got, want)
	}
}
