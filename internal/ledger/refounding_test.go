package ledger_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func (w idWorld) usedIDs() map[string]string {
	lines := map[string]string{}
	w.ledger("a").Estate().Export(func(key string, value []byte) bool {
		lines[key] = string(value)
		return true
	})
	return lines
}

// refounded returns a world whose first state has some lines about used ids, and a full balance.
func (w idWorld) refounded(t *testing.T, lines map[string]string) idWorld {
	next := idWorld{newWorld(t, "a f 100", &wire.Limits{IdRetentionMs: 1000})}
	a := next.ledger("a")
	for key, value := range lines {
		if err := ledger.Import(a.Store, key, []byte(value)); err != nil {
			t.Fatal(err)
		}
	}
	if err := a.Restart(a.Checkpoint()); err != nil {
		t.Fatal(err)
	}
	next.nowMs, next.restarts = w.nowMs, true
	next.idle(2000)
	return next
}

func TestALedgerThatIsFoundedAgainRunsNoIDASecondTime(t *testing.T) {
	old := newIDWorld(t)
	paid := []string{"INV/1", old.ripeID(1), uuidAt(old.nowMs, 2), uuidAt(old.nowMs+limits.IDGraceMs/2, 3), uuidAt(1<<48-1, 4)}
	for _, id := range paid {
		old.send(old.payment(id), 1, wire.Status_STATUS_COMMITTED)
	}
	old.send(old.call("overdrawn", "a", "add f -1000"), 1, wire.Status_STATUS_REJECTED)
	late := old.payment("late")
	late.ExpiresMs = old.nowMs + 2*limits.LifetimeMs
	old.send(late, 1, wire.Status_STATUS_REFUSED)

	lines := old.usedIDs()
	if old.idle(10_000); !maps.Equal(lines, old.usedIDs()) {
		t.Errorf("an idle ledger has changed its list from %v to %v", lines, old.usedIDs())
	}
	lines["#used/alice/in/a/lost/block"] = "true"
	second := old.refounded(t, lines)
	second.send(second.payment("INV/2"), 1, wire.Status_STATUS_COMMITTED)
	third := second.refounded(t, second.usedIDs())
	third.send(third.payment("INV/2"), 1, wire.Status_STATUS_TOO_OLD)
	third.send(third.payment("INV/3"), 1, wire.Status_STATUS_COMMITTED)
	for _, w := range []idWorld{second, third} {
		for _, id := range append(paid, "overdrawn", "in/a/lost/block") {
			w.send(w.payment(id), 1, wire.Status_STATUS_TOO_OLD)
		}
		w.wantPaid(1)
	}
	third.send(third.payment("late"), 1, wire.Status_STATUS_COMMITTED)
	third.send(third.payment(uuidAt(third.nowMs, 5)), 1, wire.Status_STATUS_COMMITTED)
	bobs := third.payment("INV/1")
	bobs.Signers = []string{"bob"}
	third.send(bobs, 1, wire.Status_STATUS_COMMITTED)
}

func TestAMistakenLineAboutUsedIDsIsRefused(t *testing.T) {
	for line, why := range map[string]string{
		`#used/alice/INV/1 false`:        "must be true",
		`#used/alice true`:               "SUBMITTER/ID",
		`#used/alice/ true`:              "id",
		`#used//INV true`:                "submitter",
		`#used/uuids-until "2027-01-07"`: "Unix milliseconds",
		`#used/uuids-until -1`:           "Unix milliseconds",
	} {
		key, value, _ := strings.Cut(line, " ")
		if err := ledger.Import(testbed.Store{}, key, []byte(value)); err == nil || !strings.Contains(fmt.Sprint(err), why) {
			t.Errorf("%s: %v", line, err)
		}
	}
}

func TestALedgerThatIsFoundedAgainStillGuardsKeysThatWereMadeFromRawIDs(t *testing.T) {
	for _, formats := range [][]uint32{{2}, {2, 3}, {2, limits.Format}} {
		w := newWorld(t, "", nil)
		w.runIn(formats[0])
		invoices := []string{"INV/7", "INV/8"}
		for _, id := range invoices {
			w.runAs("alice", id, "pay", "committed")
		}
		for _, format := range formats[1:] {
			w.runIn(format)
		}
		for _, id := range invoices { // It is founded a second time too.
			lines := idWorld{w}.usedIDs()
			maps.Copy(lines, w.ledger("a").State())
			w = idWorld{w}.refounded(t, lines).world
			w.runAs("bob", id+"/new", "pay", "committed")
			w.runAs("bob", id, "pay", "has used paid/"+id)
		}
	}
}

func TestNoUUIDOfAnUnlistedPeriodRunsOnALedgerThatIsFoundedAgain(t *testing.T) {
	w := newCutWorld(t, nil)
	kept, sale := w.ledger("a").Checkpoint(), datedID(w.nowMs)
	w.submit(w.call(sale, "a", "call c [ put k 1 ]"))
	w.run()
	w.accept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "d")
	w.enact("a", expulsion("c"))
	w.run()
	w.enact("a", reconciled("c"))
	old := idWorld(w)
	next := old.refounded(t, old.usedIDs())
	next.send(next.payment(sale), 1, wire.Status_STATUS_TOO_OLD)
	next.send(next.payment(datedID(next.nowMs)), 1, wire.Status_STATUS_COMMITTED)
	next.send(next.payment("INV/1"), 1, wire.Status_STATUS_COMMITTED)
}

func TestNoLedgerIsFoundedOnAnExportThatMayLackLostIDs(t *testing.T) {
	w := newCutWorld(t, nil)
	wantRefusals := func(when string, want int) {
		t.Helper()
		var refusals []error
		for key, value := range idWorld(w).usedIDs() {
			if err := ledger.Import(testbed.Store{}, key, []byte(value)); err != nil {
				refusals = append(refusals, err)
			}
		}
		if len(refusals) != want || strings.Count(fmt.Sprint(refusals), "the history of c") != want {
			t.Errorf("%s, the export is refused for %v", when, refusals)
		}
	}
	kept := w.ledger("a").Checkpoint()
	w.submit(w.call("sale", "a", "call c [ put k 1 ]"))
	w.run()
	w.accept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "d")
	wantRefusals("while it is closed", 1)
	w.enact("a", expulsion("c"))
	w.run()
	wantRefusals("once it has opened without c", 1)
	w.enact("a", reconciled("c"))
	wantRefusals("once it is reconciled", 0)
}
