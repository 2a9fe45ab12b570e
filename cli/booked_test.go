package cli_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/ops/explorer"
	"harbourline.example/calltree/internal/ops/view"
	"harbourline.example/calltree/internal/testing/outside"
	"harbourline.example/calltree/port"
)

// witnessUntilTheEnd serves the port cash/core. Its outside system cancels the hold of a method named lose, when it should
// confirm it.
func witnessUntilTheEnd(ctx context.Context, c *client.Client, witness client.Signer) {
	var system outside.System
	report := client.PortReport{Limit: port.PageOrders}
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		page, err := c.ExchangeOrders(ctx, witness, "cash/core", report)
		if err != nil {
			continue
		}
		for _, order := range page.Orders {
			if order.Verb == port.Confirm && strings.Contains(string(order.Terms), `"method":"lose"`) {
				system.Carry([]port.Order{{Verb: port.Cancel, ID: order.ID}})
			}
		}
		report.Answers = system.Carry(page.Orders)
	}
}

func TestADealIsFollowedUntilItIsBookedOrSplit(t *testing.T) {
	t.Parallel()
	_, dir := startDevnet(t, "--ledgers", "cash", "--members", "alice,bank", "--seats", "4", "--scheme", "ed25519")
	operator, alice := user{t, "--network " + dir}, user{t, "--network " + dir + " --as alice"}
	enact := func(change string) {
		file := filepath.Join(t.TempDir(), "port.proposal")
		operator.run("propose %s --out %s", change, file)
		operator.run("devnet approve %s", file)
		operator.run("enact %s", file)
	}
	enact("port cash core --witnesses bank --callers alice --patience 500ms")
	alice.try("call cash/core.pay --dry-run").says("Not judged", "orders through cash/core")
	alice.try("call cash/core.pay --patience 0 --deadline 5m").exits(4).says("port cash/core does not answer").omits("needs ledger")
	alice.await("its port core refuses deals", "health")
	enact("port cash core --patience 5m")

	network, err := config.OpenNetwork(dir)
	must(t, err)
	trust, err := network.Trust()
	must(t, err)
	keys, err := network.Keys()
	must(t, err)
	c := client.New(client.Config{Trust: trust})
	var witnessing sync.WaitGroup
	witnessing.Go(func() { witnessUntilTheEnd(t.Context(), c, client.Signer{Name: "bank", Key: keys["bank"]}) })
	t.Cleanup(func() { witnessing.Wait(); c.Close() })

	const patient = " --booked --patience 5m --timeout 5m"
	alice.run("call cash/core.pay --id paid" + patient).says("in every outside system")
	gateway := startGateway(operator, "alice")
	gateway.want(gateway.post("/v1/calls?until=booked", `{"id":"paid","method":"cash/core.pay"}`, http.StatusOK)["booked"], "true")

	const line = `{"id":"%s","method":"cash/core.%s"}`
	batch := func(id, method string) result {
		file := write(t, filepath.Join(t.TempDir(), "f.jsonl"), fmt.Sprintf(line, id, method))
		return alice.try("batch %s --rows 1 --name cash/alice/%s --json"+patient, file, id)
	}
	batch("line", "pay").exits(0).says(`"booked":true`)

	var split view.Outcome
	alice.try("call cash/core.lose --id lost --json" + patient).exits(8).decode(&split)
	batch("lost", "lose").exits(8).says(`"outcome":"split"`)
	operator.await("SPLIT: the outside system behind port core", "health")
	shown, err := explorer.Serve(0, explorer.Config{Client: c, Viewer: client.Signer{Name: "alice", Key: keys["alice"]}})
	must(t, err)
	defer shown.Close()
	for id, want := range map[string]string{"paid": `"booked":true`, "lost": `"status":"split"`} {
		awaitPage(t, shown.URL+"find?patient&id="+id, want)
	}

	enact("port-repair cash core --write-off " + split.Orders[0].ID.String())
	alice.awaitHealth()
	alice.await("SPLIT", "status cash lost").exits(8)
}

func awaitPage(t *testing.T, address, want string) {
	t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, address, nil)
		must(t, err)
		response, err := http.DefaultClient.Do(request)
		must(t, err)
		body, err := io.ReadAll(response.Body)
		response.Body.Close()
		must(t, err)
		if strings.Contains(string(body), want) {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("%s lacks %s", body, want)
		}
	}
}
