package courier

import (
	"slices"
	"testing"
	"time"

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

func TestAKeyIsNotDeniedByValidatorsThatLackABlockWhichTheClientHasSeen(t *testing.T) {
	for name, c := range map[string]struct {
		seen    *wire.Header
		decline *wire.Decline
		denied  bool
	}{
		"they lack the block":        {&wire.Header{Height: 9}, &wire.Decline{Height: 8}, false},
		"they have it":               {&wire.Header{Height: 9}, &wire.Decline{Height: 9}, true},
		"they name no height":        {&wire.Header{Height: 9}, &wire.Decline{}, true},
		"they know the key":          {&wire.Header{Height: 9}, &wire.Decline{Height: 8, OutOfScope: true}, true},
		"a cut lies between the two": {&wire.Header{Height: 9, Cuts: 1}, &wire.Decline{Height: 8}, true},
	} {
		var owner deniedOwner
		courier, now := greetedCourier(t)
		courier.seen.header = c.seen
		e := courier.Send(now, &wire.Item{}, &owner)
		denyThrice := func() {
			for range 3 {
				if e.holder == nil {
					t.Fatalf("when %s, the errand is not sent again", name)
				}
				c.decline.Tag, c.decline.Code = e.item.Tag, request.Unauthorized
				courier.decline(now, e.holder, c.decline)
				now = now.Add(Tick + time.Millisecond)
				courier.Sweep(now)
			}
		}
		if denyThrice(); (len(owner.codes) > 0) != c.denied {
			t.Errorf("when %s, the owner was told %v", name, owner.codes)
		} else if !c.denied {
			courier.seen.header, c.decline.Height = &wire.Header{Height: 20}, 9
			if denyThrice(); len(owner.codes) == 0 {
				t.Error("they are not believed once they have the block")
			}
		}
	}
}
