package courier

import (
	"slices"
	"testing"

	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

type deniedOwner struct {
	pauses
	codes []string
}

func (o *deniedOwner) Denied(decline *wire.Decline, _ bool) { o.codes = append(o.codes, decline.Code) }

func TestLiarsDoNotChooseTheCodeOfADenial(t *testing.T) {
	var owner deniedOwner
	c, now := greetedCourier(t)
	e := c.Send(now, &wire.Item{}, &owner)
	for _, code := range []string{request.Unauthorized, request.Unauthorized, "made_up", request.Invalid, request.Unauthorized} {
		c.decline(now, e.holder, &wire.Decline{Tag: e.item.Tag, Code: code})
	}
	if !slices.Equal(owner.codes, []string{request.Unauthorized}) {
		t.Errorf("the owner was told %v", owner.codes)
	}
}
