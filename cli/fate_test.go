package cli_test

import (
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"harbourline.example/calltree/internal/protocol/genesis"
)

// forgetfulBank is an outside system that books its first hold, and cancels each later one that it is told to confirm.
type forgetfulBank struct {
	mu            sync.Mutex
	place, booked string
	states        map[string]string
}

func (b *forgetfulBank) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	b.mu.Lock()
	defer b.mu.Unlock()
	var asked struct{ ID string }
	_ = json.NewDecoder(r.Body).Decode(&asked) // Only an order has a body.
	holds := []object{}
	switch state := b.states[asked.ID]; {
	case r.URL.Path == "/holds":
		for _, id := range slices.Sorted(maps.Keys(b.states)) {
			if id > r.URL.Query().Get("after") {
				holds = append(holds, object{"id": id, "state": b.states[id]})
			}
		}
	case asked.ID == "", state != "" && state != "held":
	case r.URL.Path == "/try":
		b.states[asked.ID] = "held"
	case r.URL.Path == "/confirm" && b.booked == "":
		b.states[asked.ID], b.booked = "confirmed", asked.ID
	case r.URL.Path == "/confirm", r.URL.Path == "/cancel":
		b.states[asked.ID] = "cancelled"
	}
	_ = json.NewEncoder(w).Encode(object{"place": b.place, "holds": holds, "state": b.states[asked.ID]})
}

func TestADealThatAPortHasSplitIsCalledSoAtAnyAge(t *testing.T) {
	c, bank := found(t, genesis.DefaultEngine, `limits = {id_retention = "1s"}`), &forgetfulBank{states: map[string]string{}}
	service := httptest.NewServer(bank)
	defer service.Close()
	c.start(seats("east")...)
	u, outside := c.alice, "east/core --http "+service.URL+"/"
	u.await("", "read east/wallet/of/alice")
	place := regexp.MustCompile(`[0-9a-f]{32}`).FindString(u.run("port deploy %s", outside).stdout)
	bank.mu.Lock()
	bank.place = place
	bank.mu.Unlock()
	c.govern("port east core --witnesses auditor --callers alice --place %s", place)
	startProcess(t, io.Discard, strings.Fields("port run "+outside+" "+c.auditor.flags)...)
	u.run("call east/core.pay --id first --booked --patience %v --timeout %[1]v", patience)
	draft := filepath.Join(t.TempDir(), "draft")
	u.run("prepare east/core.pay --signers alice --id sale --contract-version 1 --valid-for 12s --out %s", draft)
	u.try("submit %s --booked --patience %v --timeout %[2]v", draft, patience).exits(8)

	u.await(`"brief":true`, "status east sale --json").exits(8).says(`"outcome":"split"`, `"orders"`)
	c.auditor.try("status east sale --submitter alice").exits(8)
	u.try("call east/core.pay --id sale").exits(8)
	u.try("withdraw %s", draft).exits(8)
	u.try("trace sale").says("SPLIT")
	u.run("status east first").says("in every outside system")
}
