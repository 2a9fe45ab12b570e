package blockpath

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/validator/nodepb"
)

// Once a leaver has gone, only four honest signers of its epoch are left.
func TestLiarsWhoKeepCertificatesCannotStopALedgerByRetiringALeaver(t *testing.T) {
	for name, leaverSignsHandover := range map[string]bool{"the blocks before the handover": true, "the handover itself": false} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			l := w.cash
			liars, leaver := [2]*validator{l.seat(0), l.seat(1)}, l.seat(3)
			w.tamper = func(from, to *validator, message proto.Message) bool {
				notice, _ := message.(*nodepb.Notice)
				if notice == nil || to == liars[0] || to == liars[1] {
					return true
				}
				if from == leaver && l.View().Rotation != nil && l.View().Validators.Seat(to.Self[:]) < 0 {
					return false // The newcomer asks as soon as it starts, and would keep the leaver's shares for the others.
				}
				if from == leaver && !leaverSignsHandover {
					notice.Shares = slices.DeleteFunc(notice.Shares, func(share *nodepb.Share) bool {
						return l.blocks[share.GetHeight()-1].Result.Header.GetNext() != nil
					})
				}
				return from != liars[0] && from != liars[1]
			}
			l.rotate(3)
			height := l.View().Height
			w.until("an honest seat has every certificate", 3*time.Second, func() bool { return l.seat(4).certified >= height })
		})
	}
}
