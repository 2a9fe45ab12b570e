package cli_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/genesis"
	"harbourline.example/calltree/internal/testing/devnet/ports"
	"harbourline.example/calltree/internal/testing/seven"
)

// consortium is set up and run as docs/operating.md says: with a folder for each party, and only public files shared.
type consortium struct {
	user
	root    string
	ports   ports.Pool
	running map[string]*process
	// auditor and alice work in their own network folders.
	auditor, alice user
}

func (c *consortium) path(parts ...string) string {
	return filepath.Join(c.root, filepath.Join(parts...))
}

func (c *consortium) pass(from, to string) {
	must(c.T, os.MkdirAll(filepath.Dir(c.path(to)), 0o700))
	write(c.T, c.path(to), read(c.T, c.path(from)))
}

func seats(ledger string) (names []string) {
	for seat := range seven.Seats {
		names = append(names, fmt.Sprint(ledger, seat))
	}
	return names
}

// sealKey makes a key that its owner's folder will only refer to, and returns the flag that says so.
func (c *consortium) sealKey(owner string) string {
	must(c.T, identity.WriteKey(c.path(owner+".sealed"), identity.GenerateKey()))
	return " --key " + c.path(owner+".sealed")
}

func (c *consortium) initValidator(name, ledger, flags string) {
	peer, peerErr := c.ports.Take("127.0.0.1")
	api, apiErr := c.ports.Take("127.0.0.1")
	must(c.T, errors.Join(peerErr, apiErr))
	if name == "east0" || name == "east6" {
		flags += c.sealKey(name)
	}
	c.run("validator init %s --name %s --ledger %s --peer-address %s --api-address %s %s",
		c.path(name), name, ledger, peer, api, flags)
	c.pass(name+"/public.json", "shared/"+name+".json")
}

// planLedger makes a ledger's validators, and returns its part of a plan.
func (c *consortium) planLedger(ledger, state, engine, flags string) string {
	write(c.T, c.path("shared", ledger+".jsonl"), state)
	var files string
	for _, name := range seats(ledger) {
		c.initValidator(name, ledger, "--state first.jsonl "+flags)
		c.pass("shared/"+ledger+".jsonl", name+"/first.jsonl")
		files += fmt.Sprintf("%q,", name+".json")
	}
	return fmt.Sprintf("[[ledger]]\nname = %q\nengine = %q\nstate = %q\ncontracts = {wallet = 1}\nvalidators = [%s]\n",
		ledger, engine, ledger+".jsonl", files)
}

// found adds any settings to the plan of its ledger, east.
func found(t *testing.T, engine string, settings ...string) *consortium {
	return foundOn(t, firstState("east"), engine, settings...)
}

func foundOn(t *testing.T, state, engine string, settings ...string) *consortium {
	c := &consortium{user: user{T: t}, root: t.TempDir(), running: map[string]*process{}}
	t.Cleanup(c.ports.Release)
	c.auditor, c.alice = user{t, "-n " + c.path("auditor")}, user{t, "-n " + c.path("alice")}
	members := []string{"alice", "auditor"}
	for _, name := range members {
		c.run("member init %s %s %s", name, c.path(name), c.sealKey(name))
		c.pass(name+"/members/"+name+".json", "shared/"+name+".json")
	}
	plan := "name = 'wallets'\nmembers = ['alice.json']\nauditors = ['auditor.json']\n" + c.planLedger("east", state, engine, "")
	plan += strings.Join(settings, "\n")
	c.run("genesis assemble %s %s", write(t, c.path("shared/plan.toml"), plan), c.path("shared/genesis.pb"))
	for _, name := range append(seats("east"), members...) {
		c.pass("shared/genesis.pb", name+"/genesis.pb")
	}
	return c
}

// foundWest makes a ledger that is to join, and returns its part of the plan.
func (c *consortium) foundWest() (west string) {
	west = c.planLedger("west", firstState("west"), genesis.DefaultEngine, "--ledger-genesis west.pb")
	plan := write(c.T, c.path("shared/west.toml"), "auditors = ['auditor.json']\n"+west)
	c.run("genesis assemble --joining %s %s", plan, c.path("shared/west.pb"))
	for _, name := range seats("west") {
		c.pass("shared/genesis.pb", name+"/genesis.pb")
		c.pass("shared/west.pb", name+"/west.pb")
	}
	c.pass("shared/west.pb", "auditor/ledgers/west.pb")
	c.pass("shared/west.pb", "alice/ledgers/west.pb")
	return west
}

func (c *consortium) start(names ...string) {
	for _, name := range names {
		c.running[name] = startProcess(c.T, nil, "validator", c.path(name))
	}
}

func (c *consortium) kill(names ...string) {
	for _, name := range names {
		must(c.T, c.running[name].Process.Kill())
	}
	for _, name := range names {
		<-c.running[name].ended
	}
}

func (c *consortium) loseDisks(names ...string) {
	for _, name := range names {
		must(c.T, os.RemoveAll(c.path(name, "data")))
	}
}

// govern has the last five founders of the ledger that a proposal names approve it, each on a copy of its own.
func (c *consortium) govern(format string, args ...any) {
	c.Helper()
	dir, ledger := c.TempDir(), strings.Fields(format)[1]
	file := filepath.Join(dir, "proposal")
	c.run("propose "+format+" --validator "+c.path(ledger+"6")+" --out "+file, args...)
	var copies []string
	for _, name := range seats(ledger)[seven.Faulty:] {
		copies = append(copies, write(c.T, filepath.Join(dir, name), read(c.T, file)))
		c.run("approve %s --validator %s", copies[len(copies)-1], c.path(name)).says("1 of the 5", name)
	}
	c.alice.try("enact %s %s", copies[1], strings.Join(copies[1:], " ")).exits(1).says("4 of the validators of " + ledger)
	c.alice.run("enact %s", strings.Join(copies, " "))
}

func TestEachOperatorCanCheckTheGenesis(t *testing.T) {
	c := found(t, genesis.DefaultEngine)
	c.run("validator check %s", c.path("east3")).says("east3 has seat 3")
	c.alice.run("genesis check").says("your key", "auditor: sees everything", "wallet version 1")
	c.run("genesis assemble %s %s", c.path("shared/plan.toml"), c.path("again.pb"))
	if read(t, c.path("again.pb")) != read(t, c.path("shared/genesis.pb")) {
		t.Error("the same plan gave another genesis")
	}

	c.pass("east1/node.key", "east3/node.key")
	c.try("validator check %s", c.path("east3")).exits(1).says("does not match")
	write(t, c.path("east2/first.jsonl"), firstState("east")+`{"key":"east/wallet/of/me","value":9}`)
	c.try("validator check %s", c.path("east2")).exits(1).says("state: ")
	c.try("validator %s", c.path("east2")).exits(1).says("is not the first state")
	must(t, os.Chmod(c.path("east4/node.key"), 0o644))
	c.try("validator %s", c.path("east4")).exits(1).says("node_key: ")
	must(t, os.Chmod(c.path("east6/node.key"), 0o644))
	c.try("validator check %s", c.path("east6")).exits(1).says("open to other users") // It holds a reference.
	c.pass("auditor/members/auditor.key", "alice/members/alice.key")
	c.alice.try("genesis check").exits(1).says("gives alice another key")
}

func TestALedgerJoinsAndValidatorsChangeUnderLoad(t *testing.T) {
	c := found(t, genesis.DefaultEngine)
	c.start(seats("east")...)
	c.auditor.awaitHealth()
	c.alice.try("call %s", payWest).exits(3).says("west")

	west := c.foundWest()
	c.auditor.run("health east")
	c.auditor.try("health west").exits(1).says("west: no quorum")

	c.run("member init alice %s", c.path("stranger"))
	plan := write(t, c.path("shared/impostor.toml"), "members = ['../stranger/members/alice.json']\n"+west)
	c.run("genesis assemble --joining %s %s.pb", plan, plan)
	c.auditor.try("propose ledger east %s.pb --out %s", plan, c.path("p")).exits(1).says("gives alice another key")

	c.start(seats("west")...)
	c.alice.try("read west/wallet/of/alice").exits(3).says("member") // It has only the members of its own plan.
	c.govern("ledger east %s", c.path("shared/west.pb"))
	c.testProposalsSeeEveryLedger()
	c.govern("ledger west east")
	c.alice.try("call %s", payWest).exits(3).says("alice is not a member of ledger west")
	c.govern("member west %s", c.path("shared/alice.json"))
	load := startLoad(t, c.path("alice"), "west")
	load.await(1)

	for _, name := range seats("east") {
		if code := c.running[name].stop(syscall.SIGTERM); code != 0 {
			t.Fatalf("%s stopped with exit code %d", name, code)
		}
		c.start(name)
		c.auditor.awaitHealth()
		load.await(1)
	}

	c.initValidator("heir", "east", "")
	c.pass("shared/genesis.pb", "heir/genesis.pb")
	c.run("validator check %s", c.path("heir")).says("or take a seat by rotation")
	c.govern("rotation east 0 %s", c.path("shared/heir.json"))
	c.auditor.try("propose rotation east 1 %s --out %s", c.path("shared/heir.json"), c.path("p")).
		exits(1).says("still waits for heir")
	c.start("heir")
	c.auditor.await(`"ledger":"east","epoch":1`, "health --json")
	c.auditor.awaitHealth()
	<-c.running["east0"].ended
	files, _ := filepath.Glob(c.path("east0", "*.key"))
	sealed, _ := filepath.Glob(c.path("east0.sealed"))
	if keys := slices.Concat(files, sealed); len(keys) > 0 || !c.running["east0"].ProcessState.Success() {
		t.Errorf("the leaver kept %v, and ended with %v", keys, c.running["east0"].ProcessState)
	}
	load.await(1)
	load.audit(c.auditor, "west")
}

// testProposalsSeeEveryLedger is for when east has registered west.
func (c *consortium) testProposalsSeeEveryLedger() {
	c.pass("shared/genesis.pb", "stale/genesis.pb")
	c.pass("auditor/members/auditor.key", "stale/members/auditor.key")
	stale := user{c.T, "-n " + c.path("stale")}
	stale.try("propose removal @all alice --out %s", c.path("p")).exits(1).says("east has registered the ledger west")
	stale.try("member list alice").exits(1).says("east has registered the ledger west")

	other := c.path("shared/namesake.toml")
	write(c.T, other, strings.Replace(read(c.T, c.path("shared/west.toml")), "west0.json", "east0.json", 1))
	c.run("genesis assemble --joining %s %s", other, other+".pb")
	c.auditor.try("propose ledger east %s --out %s", other+".pb", c.path("p")).exits(1).says("a new ledger needs a new name")
}

// TestLostDisksRunbook kills a ledger in mid-block and loses three disks, and then stops it and loses all.
func TestLostDisksRunbook(t *testing.T) {
	for _, engine := range genesis.Engines {
		t.Run(engine, func(t *testing.T) {
			c, all := found(t, engine), seats("east")
			c.start(all...)
			load := startLoad(t, c.path("alice"), "east")
			restart := func() {
				c.start(all[:seven.Quorum]...)
				load.await(1)
				c.start(all[seven.Quorum:]...)
				c.auditor.awaitHealth()
			}
			load.await(1)
			c.auditor.awaitHealth()
			backup := c.path("backup.tar.gz")
			c.try("validator backup %s %s", c.path("east0"), backup).exits(0).says("the checkpoint of block")
			c.try("validator verify-backup %s %s", c.path("east1"), backup).exits(0).says("is a sound backup of east0")
			c.run("validator verify-backup %s %s --json", c.path("east1"), backup).says(`"validator":"east0"`, `"history_from":1`)

			c.kill(all...)
			c.loseDisks(all[4:]...)
			restart()

			for _, name := range all {
				c.running[name].stop(syscall.SIGTERM)
			}
			c.run("validator backup %s %s", c.path("east6"), backup)
			c.loseDisks(all...)
			whole := read(t, backup)
			cutShort := write(t, backup+"-cut", whole[:len(whole)-4])
			c.try("recover %s --from %s", c.path("east1"), cutShort).exits(1).says("damaged or cut short")
			c.try("recover %s --from %s", c.path("east2"), backup).exits(1).says("too few operators", "--state")
			for _, name := range all[len(all)-seven.Quorum:] {
				c.run("recover %s --from %s --trust %s/public.json", c.path(name), backup, c.path("east6")).
					says("go on from its last votes")
			}
			slices.Reverse(all)
			restart()
			load.audit(c.auditor, "east")
		})
	}
}

// Even the marks are put back here, so only the other ledger can tell.
func TestALedgerWhoseMachinesArePutBackWholeStaysStopped(t *testing.T) {
	c, east := found(t, genesis.DefaultEngine), seats("east")
	c.foundWest()
	c.start(slices.Concat(east, seats("west"))...)
	c.auditor.awaitHealth()
	c.govern("ledger east %s", c.path("shared/west.pb"))
	c.govern("ledger west east")
	c.govern("member west %s", c.path("shared/alice.json"))
	c.alice.run(`call east/wallet.pay {"ledger":"east","amount":7}`)
	kept := fmt.Sprintf(`{"key":"east/wallet/of/alice","value":%d}
{"key":"east/wallet/of/bob","value":%d}
{"key":"east/wallet/of/fees","value":1}
`, firstBalance-8, firstBalance+7)
	c.auditor.await(kept, "export east --validator "+c.path("east0"))
	backup := c.path("backup.tar.gz")
	c.running["east0"].stop(syscall.SIGTERM)
	c.kill(east[1:]...)
	c.run("validator backup %s %s", c.path("east0"), backup)
	for _, name := range east {
		must(t, exec.CommandContext(t.Context(), "cp", "-a", c.path(name), c.path(name+".image")).Run())
	}
	c.start(east...)
	c.auditor.awaitHealth()
	c.alice.run("call %s", payWest)

	c.kill(east...)
	for _, name := range east {
		must(t, errors.Join(os.RemoveAll(c.path(name)), os.Rename(c.path(name+".image"), c.path(name))))
	}
	c.start(east...)
	stopped := -1
	for deadline := time.Now().Add(patience); stopped < 0; {
		if time.Now().After(deadline) {
			t.Fatal("east carries on")
		}
		c.alice.try("call %s --timeout 1s", payWest)
		stopped = slices.IndexFunc(east, func(name string) bool { return c.running[name].hasEnded() })
	}

	for _, running := range c.running { // No peer is left to show the proof again.
		running.stop(syscall.SIGKILL)
	}
	c.try("validator %s", c.path(east[stopped])).exits(1).says("has been rolled back")

	// The runbook has operators export the states from backups, and compare them. Only west has the payment.
	export := func(name, backup string) string {
		c.run("validator verify-backup %s %s --export %s", c.path(name), backup, c.path(name+".jsonl"))
		return read(t, c.path(name+".jsonl"))
	}
	state := export("east1", backup)
	used, rest, _ := strings.Cut(state, "\n")
	const cuts = `{"key":"east/#used/cuts","value":1}` + "\n"
	if !strings.Contains(used, "#used/") || rest != cuts+kept || state != export("east2", backup) {
		t.Errorf("east exports %s", state)
	}
	c.try("validator verify-backup %s %s --export %[2]s", c.path("east1"), backup).exits(1).says("exists already")
	agreeing := map[string]int{}
	for _, name := range seats("west") {
		backup := c.path(name + ".tar.gz")
		c.run("validator backup %s %s", c.path(name), backup)
		if c.try("validator verify-backup %s %s", c.path(name), backup).code == 0 { // It may have been killed in mid-block.
			agreeing[export(name, backup)]++
		}
	}
	for state, operators := range agreeing {
		if operators > seven.Faulty && state != firstState("west") {
			return
		}
	}
	t.Errorf("west exports %v", agreeing)
}
