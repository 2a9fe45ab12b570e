package client_test

import (
	"testing"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/wire"
)

func TestACursorInAnEmptyBlockBelongsToOneHistory(t *testing.T) {
	lost, restored := newBank(t, 0), newBank(t, 0)
	for n, b := range []*bank{lost, restored} {
		b.credit("bob", int64(100+n))
		for range 3 {
			b.block(new(wire.Payload))
		}
	}
	cursor, _, err := lost.client().Bookmark(patient(t), bob, "cash", client.AfterHeight(3))
	if err != nil {
		t.Fatal(err)
	}
	from := client.Period{From: client.Bound{Cursor: cursor}}
	lost.expect(lost.client(), from, 3, 4)
	readHistory(t, lost.client(), bob, client.Range{From: cursor})

	_, _, err = statement(patient(t), restored.client(), from)
	wantError(t, err, client.ErrRejected, client.CodeForeignCursor)
	for _, err = range restored.client().History(patient(t), bob, "cash", client.Range{From: cursor}) {
		t.Log(err)
	}
	wantError(t, err, client.ErrRejected, client.CodeForeignCursor)

	cursor.Mark = "0000000000000000" // An earlier release wrote this.
	lost.expect(lost.client(), client.Period{From: client.Bound{Cursor: cursor}}, 3, 4)
	readHistory(t, lost.client(), bob, client.Range{From: cursor})
}
