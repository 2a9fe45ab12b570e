package cli_test

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestAnObserverServesMembersAndItsFaultsOnlyWarn(t *testing.T) {
	_, dir := startDevnet(t, "--observers", "1", "--seats", "4", "--engine", "simplex,comet")
	u := user{t, "-n " + dir}
	u.awaitHealth()
	u.run("health").lineWith("east-o0").says("yes")
	u.run("describe east").lineWith("east-o0").says("Observer")
	pay := func() { u.run(`call east/wallet.pay {"ledger":"west","amount":7} --as alice`) }
	pay()
	for _, line := range []string{"events east --as alice --json", "events west --everyone --json", "export west"} {
		want, observer := u.run("%s", line).stdout, strings.Fields(line)[1]+"-o0"
		u.await(want, line+" --observer "+observer)
	}
	u.run("events east --as alice --observer east-o0 --observer-alone").says("committed")
	u.run("statement west/wallet/of/bob --observer west-o0").says("1000007")
	u.try("events east --as alice --observer nobody").exits(2).says(`no observer "nobody"`, "east-o0")

	for _, fault := range []string{"pause east observers", "wipe east observers", "detach east"} {
		u.run("devnet %s", fault)
		pay()
		u.await("observer east-o0 ", "health east").exits(0)
		u.run("events east --as alice --observer east-o0").says("committed")
		u.run("export east --observer east-o0").says(u.run("export east").stdout)
		u.run("devnet heal")
		u.run("devnet recover east")
		u.await(`"answers":true,"ready":true`, "health east --json")
	}

	u.run("devnet upgrade east observers")

	public := filepath.Join(dir, "validators", "east-o0", "public.json")
	u.try("propose observer east %s --out %s", public, filepath.Join(t.TempDir(), "again")).says("an observer already")
	u.decree("dismissal east east-o0").says("remove observer east-o0")
	u.run("health east").omits("east-o0")
	u.decree("observer east %s", public).says("OBSERVER: it will see every call")
	u.await(`"answers":true,"ready":true`, "health east --json")

	u.run("devnet kill east all")
	u.run("devnet upgrade east 0") // It returns, though nothing can be signed.
}
