package cli_test

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"
)

// reopen has the operators of a devnet's ledger confirm whatever it allows after its cut.
func (u user) reopen(dir, ledger string) {
	u.Helper()
	file := filepath.Join(u.TempDir(), "reopen.proposal")
	u.run("propose reopen %s --validator %s/validators/%[1]s-v0 --out %[3]s --timeout 4m", ledger, dir, file)
	u.run("devnet approve %s", file)
	u.run("enact %s", file)
}

// east removes bob while west is down, and then loses that block. So no peer can tell it.
func TestNobodyButItsSeatsReadsALedgerUntilItIsReopened(t *testing.T) {
	t.Parallel()
	_, dir := startDevnet(t, "--seats", "4", "--scheme", "ed25519", "--observers", "1")
	files, bare, operator := t.TempDir(), user{t, ""}, user{t, "--network " + dir}
	bob, auditor := user{t, "--as bob --network " + dir}, user{t, "--as auditor --network " + dir}
	folders, err := filepath.Glob(filepath.Join(dir, "validators", "east-v?"))
	must(t, err)
	keyless := filepath.Dir(write(t, filepath.Join(t.TempDir(), "genesis.pb"), read(t, filepath.Join(dir, "genesis.pb"))))
	seat := user{t, "--validator " + folders[0] + " --network " + keyless} // It is never told to accept the cut.
	observer := user{t, "--validator " + filepath.Join(dir, "validators", "east-o0")}
	enact := func(by user, name, change string) {
		by.run("propose %s --out %s/%s", change, files, name)
		operator.run("devnet approve %s/%s", files, name)
		operator.run("enact %s/%s", files, name)
	}
	operator.awaitHealth()
	operator.run("devnet stop west all")
	operator.run("devnet stop east 0")
	bare.run("validator backup %s %s/backup.tar.gz", folders[0], files)
	operator.run("devnet recover east")
	enact(operator, "lost", "removal east bob")
	operator.run("devnet kill east all")
	for _, folder := range folders {
		must(t, os.RemoveAll(filepath.Join(folder, "data")))
	}
	bare.run("recover %s --from %s/backup.tar.gz --cut %[2]s/east.cut", strings.Join(folders, " "), files)
	operator.run("devnet recover east")
	operator.run("devnet recover west")
	operator.await("waits for west", "health")
	seat.try("propose reopen east --out %s/early --timeout 4s", files).exits(1).says("waits for west")
	operator.run("accept %s/east.cut --none", files)
	enact(operator, "accept", "cut west "+files+"/east.cut")
	operator.await("`propose reopen`", "health").exits(1)

	var asking sync.WaitGroup // Each waits for a while, in case the ledger opens.
	for who, commands := range map[user][]string{
		bob: {
			`call east/wallet.pay {"ledger":"east","amount":1} --timeout 5s`, "read east/wallet/of/bob --timeout 5s",
			"inbox --timeout 5s", "status east some-id --timeout 5s", "describe east", "list east/wallet/",
			"events east", "statement east/wallet/of/bob",
		},
		auditor: {
			"export east", "holds east/wallet/of/bob", "propose reopen east --out " + files + "/never",
			"events east --everyone", "list east/wallet/",
		},
		observer: {"export east"},
	} {
		for _, command := range commands {
			asking.Go(func() {
				if r := who.tryWithin(15*time.Second, "%s", command); r.code == 0 || r.stdout != "" || !strings.Contains(r.stderr, "reopen") {
					t.Errorf("%s ends with %d, and says %s%s", command, r.code, r.stdout, r.stderr)
				}
			})
		}
	}
	asking.Wait()
	seat.run("export east").says("wallet/of/bob")
	seat.run("describe east").says("`propose reopen`", "bob")

	seat.run("propose reopen east --out %s/stale", files).says("REOPEN", "member bob, of key", "observer east-o0", "ledger west")
	enact(seat, "again", "removal east bob")
	seat.try("approve %s/stale", files).exits(1).says("has changed")
	seat.run("propose reopen east --out %s/reopen", files).says("member alice").omits("member bob")
	for _, folder := range folders[1:] {
		bare.run("approve %s/reopen --validator %s", files, folder).says("member alice, of key")
	}
	operator.run("enact %s/reopen", files)
	operator.awaitHealth()
	bob.try("events east").says("not a member")
	operator.run("export east --as auditor").says("wallet/of/bob")
	seat.try("propose reopen east --out %s/late", files).says("does not wait to be reopened")
}

const alarm = `
def set(ctx): ctx.schedule("far", ctx.time_ms + 86400000, "ring")
def ring(ctx): pass
method(set, any_member = True)
method(ring, called_by = ["peer/relay"])
`

const relay = `
def ring(ctx): ctx.call("cash/alarm.ring")
method(ring, any_member = True)
`

func TestAReopeningShowsPortsDelegatesAndTimersAndSetsNoneGoing(t *testing.T) {
	t.Parallel()
	_, dir := startDevnet(t, "--ledgers", "cash,peer", "--members", "alice,bank", "--seats", "4", "--scheme", "ed25519")
	files, bare, operator := t.TempDir(), user{t, ""}, user{t, "--network " + dir}
	alice, clerk := user{t, "--as alice --network " + dir}, user{t, "--as alice/clerk --network " + dir}
	folders, err := filepath.Glob(filepath.Join(dir, "validators", "cash-v?"))
	must(t, err)
	seat := user{t, "--validator " + folders[0] + " --network " + dir}
	operator.decree("port cash core --witnesses bank --callers alice")
	operator.decree("port cash old --witnesses bank --callers alice")
	operator.run("devnet deploy cash %s", write(t, filepath.Join(files, "alarm.star"), alarm))
	alice.run("delegate add clerk --method cash/alarm.set --expires 1h")
	clerk.run("call cash/alarm.set")
	operator.run("devnet stop cash 0")
	bare.run("validator backup %s %s/backup.tar.gz", folders[0], files)
	operator.run("devnet recover cash")
	operator.decree("port cash old --closed")
	operator.run("devnet deploy peer %s", write(t, filepath.Join(files, "relay.star"), relay))
	alice.run("call peer/relay.ring") // The peer then has the deposit that names what the port has lost.
	operator.run("devnet kill cash all")
	for _, folder := range folders {
		must(t, os.RemoveAll(filepath.Join(folder, "data")))
	}
	bare.run("recover %s --from %s/backup.tar.gz --cut %[2]s/cash.cut", strings.Join(folders, " "), files)
	operator.run("devnet recover cash")
	operator.run("accept %s/cash.cut --none", files).says("delegates", "timers")
	operator.decree("cut peer %s/cash.cut", files)

	listed := []string{"port core, with the witness bank", "delegate alice/clerk", "the timers of contract alarm", "no timer under"}
	seat.run("propose reopen cash --out %s/reopen --timeout 4m", files).says(listed...)
	seat.run("review %s/reopen", files).says(listed...)
	seat.run("review %s/reopen --json", files).says(listed...)
	seat.run("describe cash").says("Port", "core", "Held timers", "SUSPENDED", "port old, open to new deals")
	operator.run("devnet approve %s/reopen", files)
	operator.run("enact %s/reopen", files)

	alice.await("suspended", "delegate list")
	alice.await("its port core takes no deals", "health")
	alice.await("`propose timers`", "health")
	alice.await("its port old takes no deal and no report", "health")
	operator.decree("port cash old")
	alice.run("delegate renew clerk")
	operator.decree("timers cash")
	described := alice.run("describe cash")
	described.omits("Held timers")
	described.omits("SUSPENDED")
	clerk.run("call cash/alarm.set")
}
