package cli_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"harbourline.example/calltree/internal/ops/watch"
	"harbourline.example/calltree/internal/protocol/genesis"
)

// operators each have the same seat of both of a devnet's ledgers.
type operators struct {
	user
	dir string
}

func (o operators) approve(path string, seats ...int) {
	o.Helper()
	for _, seat := range seats {
		user{T: o.T}.run("approve %s --validator %s/validators/east-v%d --validator %[2]s/validators/west-v%[3]d", path, o.dir, seat)
	}
}

func (o operators) propose(format string, args ...any) (path string) {
	o.Helper()
	path = filepath.Join(o.TempDir(), "proposed")
	o.run("propose "+format+" --out "+path, args...)
	return path
}

func (o operators) newcomers(prefix string, count int) string {
	home := o.TempDir()
	var files []string
	for n := range count {
		user{T: o.T}.run("member init %s%d %s", prefix, n, home)
		files = append(files, filepath.Join(home, "members", fmt.Sprint(prefix, n, ".json")))
	}
	return strings.Join(files, " ")
}

func TestGoverningInBulk(t *testing.T) {
	_, dir := startDevnet(t, "--format", "4", "--scheme", "ed25519")
	o := operators{user{t, "-n " + dir}, dir}
	o.run("devnet switch east")

	// Nothing is drafted while one of the ledgers could not enact it.
	early := o.newcomers("early", 3)
	o.try("propose member @all %s --out %s/mixed", early, t.TempDir()).exits(1).says("ledger west is in format 4")
	o.run("devnet switch west")
	o.decree("member @all %s", early)
	o.run("member list early2").says("east,west")

	// Four proposals are open together, and the last conflicts with the first.
	admit, remove := o.propose("member @all %s", o.newcomers("late", 100)), o.propose("removal @all early0 early1")
	joined := o.propose("together %s %s", remove, o.propose("limits east --trees 777"))
	rival := o.propose("member @all %s %s", o.newcomers("other", 1), o.newcomers("late", 1))
	o.run("review %s", admit).says("100 changes", "admit member late99", "exactly as in proposal", "expires")
	o.run("approve %s --validator %s/validators", joined, dir).says("7 of the 5")
	o.run("enact %s", joined).omits("repeat")
	o.await("This repeat changes nothing", "enact "+joined)
	o.run("describe east").says("777 trees").omits("early0")

	o.approve(admit, 0, 1, 2, 3)
	o.run("approve %s --validator %s/validators/east-v4", admit, dir)
	o.try("enact %s", admit).exits(1).says("east has enacted", "4 of the validators of west")
	o.approve(admit, 4)
	o.run("enact %s", admit).says("east has enacted", "west has enacted")
	o.run("member list late99").says("east,west")

	o.approve(rival, 0, 1, 2, 3, 4)
	o.try("enact %s", rival).exits(3).says("member late0 has changed since this was proposed")
	o.run("member list other0").says("None.")

	brief := o.propose("removal east late1 --open-for 1ms")
	expired := time.Now().UnixMilli() + 1
	o.run("devnet approve %s", brief)
	for east := new(watch.Health); east.TimeMs <= expired; { // The ledger's time is a little behind the clock.
		o.run("health east --json").decode(east)
	}
	o.try("enact %s", brief).says("the proposal expired").omits("has enacted")

	// Once an approver has left, the ledger still says what became of each.
	unsent := o.propose("removal east late2")
	o.approve(unsent, 0, 1, 2, 3, 4)
	o.run("devnet rotate east 0")
	unaware, _ := newcomer(t, dir, "unaware") // Its folder has seen no handover.
	unaware.run("enact %s", admit).says("east has enacted")
	o.run("enact %s", admit).says("east has enacted")
	o.try("enact %s/east.proposal", rival).exits(3).says("has changed since")
	o.try("enact %s", unsent).exits(1).says("it was not enacted", "4 of the validators")
	o.approve(unsent, 5)
	o.run("enact %s", unsent)
}

func TestSitesAreJudgedFromTheGenesisOn(t *testing.T) {
	c := found(t, genesis.DefaultEngine)
	for seat, site := range []string{"london", "london", "london", "paris", "paris", "oslo", "oslo"} {
		path := c.path("shared", fmt.Sprint("east", seat, ".json"))
		write(t, path, strings.Replace(read(t, path), "{", fmt.Sprintf(`{"site": %q,`, site), 1))
	}
	const warning = "losing site london would stop the ledger"
	c.run("genesis assemble %s %s", c.path("shared/plan.toml"), c.path("shared/sited.pb")).
		says(warning, "1 from london; 1 to a new site")
	for _, name := range append(seats("east"), "auditor") {
		c.pass("shared/sited.pb", name+"/genesis.pb")
	}
	c.auditor.run("genesis check").says("3 in london, 2 in oslo, 2 in paris", warning)
	c.start(seats("east")...)
	c.auditor.awaitHealth()
	c.auditor.run("health").says(warning)

	c.auditor.try("propose site east east9=rome --out %s", c.path("p")).exits(2).says("is no validator")
	c.auditor.run("propose site east east0=paris --out %s", c.path("worse")).says("losing site paris").omits(warning)
	c.initValidator("heir", "east", "--site rome")
	c.pass("shared/sited.pb", "heir/genesis.pb")
	c.auditor.run("propose rotation east 1 %s --out %s", c.path("heir/public.json"), c.path("better"))
	c.auditor.run("review %s", c.path("better")).says("2 in london, 2 in oslo, 2 in paris, 1 in rome").omits("WARNING")
	c.run("approve %s --validator %s", c.path("better"), c.root)
	c.auditor.run("enact %s", c.path("better"))
	c.start("heir")
	c.auditor.awaitHealth()
	c.auditor.run("health --json").says(`"rome":["heir"]`).omits("losing site")
	c.auditor.run("describe east").says("rome")
}
