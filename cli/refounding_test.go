package cli_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/google/uuid"

	"harbourline.example/calltree/internal/protocol/genesis"
	"harbourline.example/calltree/internal/testing/seven"
)

// This follows "Found the consortium again" in docs/backups.md.
func TestAConsortiumThatIsFoundedAgainPaysNoRetry(t *testing.T) {
	const pay = `call east/wallet.pay {"ledger":"east","amount":100} --id %s`
	ids, east := []string{"INV/7", uuid.Must(uuid.NewV7()).String()}, seats("east")[:seven.Quorum]
	old := found(t, genesis.DefaultEngine)
	old.start(east...)
	for _, id := range ids {
		old.alice.run(pay, id)
	}
	file := write(t, old.path("calls.jsonl"), `{"args": {"ledger": "east", "amount": 100}}`+"\n")
	batch := "batch " + file + " --method east/wallet.pay --rows 1 --name east/alice/march"
	old.alice.run("%s", batch)
	for _, name := range east {
		old.running[name].stop(syscall.SIGTERM)
	}
	backup, state := old.path("backup.tar.gz"), old.path("state.jsonl")
	old.run("validator backup %s %s", old.path(east[0]), backup)
	old.run("validator verify-backup %s %s --export %s", old.path(east[0]), backup, state).says("It leaves behind")

	c := foundOn(t, read(t, state), genesis.DefaultEngine)
	c.run("validator check %s", c.path(east[0]))
	c.start(east...)
	c.alice.run("read east/wallet/of/alice --timeout %v", patience) // Two seats are down, so the ledger is never healthy.
	c.alice.run(pay, "INV/8")
	for _, id := range ids {
		c.alice.try(pay, id).exits(5).says("too_old")
	}
	c.alice.try("%s", batch).exits(2).says("before the consortium was founded again", "propose reconciled")
	c.alice.try("%s --outcomes", batch).exits(2).says("too_old").omits("Run the same file again")
	c.alice.run(`call east/wallet.pay {"ledger":"east","amount":100}`)
	if exported := c.auditor.run("export east").stdout; !strings.Contains(exported, fmt.Sprint(firstBalance-5*101)) {
		t.Errorf("after five payments the state is %s", exported)
	}
}
