package migrate_test

import (
	"bytes"
	"crypto"
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/govern"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/devnet"
	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/wire"
)

// In these folders a has lost its disks, and has been cut without the payment "lost", which b has kept.

func (n *network) startAfterCut() *client.Client {
	n.start(n.of("")...)
	n.signing(n.of("")...)
	return n.connect()
}

// wantCash checks what the two ledgers have gained since their deposits.
func (n *network) wantCash(c *client.Client, a, b int) {
	n.t.Helper()
	n.settle(c)
	values, err := c.Read(n.ctx, n.signer("alice"), "a/bank/cash", "b/bank/cash")
	must(n.t, err)
	if got, _ := json.Marshal(values); string(got) != fmt.Sprintf("[%d,%d]", deposit+a, deposit+b) {
		n.t.Errorf("the ledgers hold %s", got)
	}
}

func TestALedgerThatAnEarlierReleaseHasCutSwitchesAndOpens(t *testing.T) {
	for name, switched := range map[string][]string{"closed-simplex-5": {"a", "b"}, "closed-simplex-6": {"b"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := open(t, name)
			c, file := n.startAfterCut(), n.cutFile()
			approvers, err := devnet.Approvers(n.dir, "b")
			must(t, err)
			acceptance := &wire.Proposal{Ledger: "b", Change: &wire.Proposal_Cut{Cut: file}}

			// The validators refuse what an earlier release has drafted, as it did.
			old := &wire.Proposal{
				Version: limits.Version, Consortium: n.folder.Genesis.ID, Ledger: "b", Number: 1, Change: acceptance.Change,
			}
			var keys []crypto.Signer
			for _, approver := range approvers {
				keys = append(keys, approver.Key)
			}
			decree, err := request.SignDecree(old, keys...)
			must(t, err)
			if err := c.Enact(n.ctx, decree); err == nil || !strings.Contains(err.Error(), "enact `propose format`") {
				t.Fatal("before the switch, the acceptance got", err)
			}
			if len(switched) > 1 {
				n.wantRefusal(c, "a")
			}
			for _, ledger := range switched {
				n.enactFormat(c, ledger)
			}
			must(t, govern.EnactAlone(n.ctx, c, acceptance, approvers))
			_, err = c.Do(n.ctx, n.call(payment{"a", "b", "after", 4}))
			must(t, err)
			n.wantCash(c, -1-4, 1+2+4)
		})
	}
}

func (n *network) cutFile() []byte {
	file, err := cut.Read(filepath.Join(n.dir, "papers", "a.cut"))
	must(n.t, err)
	encoded, err := proto.Marshal(file)
	must(n.t, err)
	return encoded
}

func TestALedgerThatHasOpenedAfterACutOfFormatSixGoesOn(t *testing.T) {
	t.Parallel()
	n := open(t, "reopened-comet-6")
	found, err := validator.Verify(n.nodes["a-v6"].Config, bytes.NewReader(read(t, n.dir, "papers", "a-v6.tar.gz")),
		validator.Trial{Scratch: t.TempDir()})
	if err != nil || found.HistoryFrom != 1 {
		t.Errorf("the backup holds %+v: %v", found, err)
	}
	c := n.startAfterCut()
	for _, p := range []payment{{"a", "b", "six", 8}, {"b", "a", "mixed", 16}, {"a", "b", "seven", 32}} {
		_, err := c.Do(n.ctx, n.call(p))
		must(t, err)
		if p.id != "seven" {
			n.enactFormat(c, p.from)
		}
	}
	// The id that was split is used up, as it was before the switch.
	if outcome, _ := c.Do(n.ctx, n.call(payment{"a", "b", "lost", 2})); outcome == nil || len(outcome.DroppedBy) == 0 {
		t.Errorf("the lost payment now has %v", outcome)
	}
	n.wantCash(c, -1-4-8+16-32, 1+2+4+8-16+32)
}
