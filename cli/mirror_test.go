//go:build outside

package cli_test

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"harbourline.example/calltree/internal/testing/postgres"
)

type books struct {
	*testing.T
	*postgres.Server
}

// ask returns a query's one value, or its error.
func (b books) ask(query string) (answer string) {
	conn, err := pgx.Connect(b.Context(), b.URL)
	if err == nil {
		defer conn.Close(b.Context())
		err = conn.QueryRow(b.Context(), "SELECT coalesce(("+query+")::text, 'none')").Scan(&answer)
	}
	if err != nil {
		return "error: " + err.Error()
	}
	return answer
}

func (b books) await(query string, want any) {
	b.Helper()
	for deadline := time.Now().Add(patience); b.ask(query) != fmt.Sprint(want); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			b.Fatalf("%s\ngives %.2000s, and not %.2000v", query, b.ask(query), fmt.Sprint(want))
		}
	}
}

func (b books) mirror(dir, member string) *process {
	return startProcess(b.T, io.Discard, "mirror", "--network", dir, "--as", member, "--schema", member, "--postgres", b.URL)
}

func TestOutsideAMirrorIsWholeThroughKills(t *testing.T) {
	t.Parallel()
	const rounds, payers, each = 6, 4, 10
	_, dir := startDevnet(t, "--seats", "4", "--scheme", "ed25519")
	b, alice := books{t, postgres.For(t)}, user{t, "--as alice --network " + dir}
	const total, deals = "SELECT sum(balance) FROM auditor.balances", "SELECT count(*) FROM auditor.deals"
	var paying sync.WaitGroup
	defer paying.Wait()
	for round := range rounds {
		for range payers {
			paying.Go(func() {
				for range each {
					if r := alice.try(`call east/wallet.pay {"ledger":"west","amount":10} --patience 2m --timeout 2m`); r.code != 0 {
						t.Error(r.stderr)
					}
				}
			})
		}
		first, standby := b.mirror(dir, "auditor"), b.mirror(dir, "auditor")
		halfway := fmt.Sprintf("SELECT count(*) > %d FROM auditor.deals", (2*round+1)*payers*each/2)
		for deadline := time.Now().Add(patience); b.ask(halfway) != "true" && time.Now().Before(deadline); {
			if sum := b.ask(total); sum != fmt.Sprint(4*firstBalance) && sum != "none" && !strings.HasPrefix(sum, "error") {
				t.Fatalf("the balances add up to %s", sum)
			}
		}
		if round == rounds/2 {
			must(t, b.Crash())
			must(t, b.Start())
			b.await(deals, (round+1)*payers*each)
		}
		first.stop(syscall.SIGKILL)
		standby.stop(syscall.SIGKILL)
		paying.Wait()
	}
	const all = rounds * payers * each
	u := user{t, "--network " + dir + " --postgres " + b.URL}
	u.run("mirror --once --schema auditor")
	u.run("mirror --once --schema bob --as bob --from-now")
	u.try("mirror --once --schema bob --as alice").exits(1).says("the mirror of bob")
	for query, want := range map[string]any{
		total: 4 * firstBalance, "SELECT sum((args->'amount')::int) FROM auditor.deals": 10 * all,
		"SELECT count(*) FROM auditor.events JOIN auditor.deals USING (deal)": all,
		"SELECT (count(*), sum(amount)) FROM auditor.postings":                fmt.Sprintf("(%d,0)", 3*all),
		"SELECT (count(*), sum(balance)) FROM bob.balances":                   fmt.Sprintf("(2,%d)", 2*firstBalance+10*all),
	} {
		if got := b.ask(query); got != fmt.Sprint(want) {
			t.Errorf("%s gives %s, and not %v", query, got, want)
		}
	}
}

const notesSource = `
def put(ctx, key, text):
    ctx.put(key, text if text else 7)

def may_read(member, key):
    return member == %q

method(put, takes = {"key": str, "text": str}, any_member = True)
`

func TestOutsideAMirrorTakesAnyValueAndFollowsTheRules(t *testing.T) {
	t.Parallel()
	_, dir := startDevnet(t, "--seats", "4", "--scheme", "ed25519", "--ledgers", "home", "--members", "alice,bob")
	b, u, files := books{t, postgres.For(t)}, user{t, "--network " + dir}, t.TempDir()
	deploy := func(reader string) {
		u.run("devnet deploy home %s", write(t, filepath.Join(files, "notes.star"), fmt.Sprintf(notesSource, reader)))
	}
	b.mirror(dir, "alice")
	bobs := b.mirror(dir, "bob")
	b.await("SELECT listed FROM bob.ledgers", true)
	deploy("alice")
	for _, args := range []string{
		`{"key":"a","text":""}`, `{"key":"b","text":"\u0000"}`, `{"key":"c';--","text":"\ud83d\ude00"}`, `{"key":"d\u0000","text":"x"}`,
	} {
		u.run("call home/notes.put %s --as alice", args)
	}
	const listed = "SELECT string_agg(key || '=' || value, ' ' ORDER BY key) FROM %s.records"
	const want = `"home/notes/d\x00"="x" home/notes/a=7 home/notes/b="\"\\u0000\"" home/notes/c';--="😀"`
	b.await(fmt.Sprintf(listed, "alice"), want)
	b.await(fmt.Sprintf(listed, "bob"), "none")
	listing := u.run("list home/ --as alice --json").stdout
	deploy("bob")
	cursor := regexp.MustCompile(`"cursor":"([^"]+)"`).FindStringSubmatch(listing)[1]
	if changes := u.run("changes home --as alice --json --from %s", cursor).stdout; !strings.Contains(changes, "rules_changed") {
		t.Errorf("the changes since a listing say nothing of the upgrade: %s", changes)
	}
	b.await(fmt.Sprintf(listed, "bob"), want)
	b.await(fmt.Sprintf(listed, "alice"), "none")

	u.run("propose removal home bob --out %s/removal", files)
	u.run("devnet approve %s/removal", files)
	u.run("enact %s/removal", files)
	select {
	case <-bobs.ended:
	case <-time.After(patience):
	}
	if code := bobs.stop(syscall.SIGKILL); code != 3 || !strings.Contains(bobs.log.String(), "unauthorized") {
		t.Errorf("the mirror of one who is no member ended with %d", code)
	}
}

func TestOutsideAMirrorHasJustWhatItsKeyMayRead(t *testing.T) {
	t.Parallel()
	_, dir := startDevnet(t, "--seats", "4", "--scheme", "ed25519", "--ledgers", "home", "--members", "alice")
	b, u := books{t, postgres.For(t)}, user{t, "--network " + dir}
	u.run("devnet deploy home %s", write(t, filepath.Join(t.TempDir(), "notes.star"), fmt.Sprintf(notesSource, "alice")))
	u.run("delegate add clerk --as alice --read home/absent/ --read home/notes/a --read home/notes/b --expires 24h")
	u.run("delegate add writer --as alice --method home/notes.put --expires 24h")
	for i, turn := range []struct{ key, want string }{
		{"alice/clerk", "a0 b0"}, {"alice", "a1 b1 c1"}, {"alice/clerk", "a2 b2"}, {"alice/writer", "none"},
	} {
		for _, key := range []string{"a", "b", "c"} {
			u.run(`call home/notes.put {"key":"%s","text":"%[1]s%d"} --as alice`, key, i)
		}
		u.run("mirror --once --as %s --postgres %s", turn.key, b.URL)
		if got := b.ask("SELECT string_agg(value #>> '{}', ' ' ORDER BY key) FROM calltree.records"); got != turn.want {
			t.Errorf("under the key of %s the mirror has %s, and should have %s", turn.key, got, turn.want)
		}
	}
}

func TestOutsideAMirrorIsRightAfterACut(t *testing.T) {
	t.Parallel()
	_, dir := startDevnet(t, "--seats", "4", "--scheme", "ed25519")
	b, files, bare, u := books{t, postgres.For(t)}, t.TempDir(), user{t, ""}, user{t, "--network " + dir}
	pay := func(id, ledger string) {
		u.run(`call east/wallet.pay {"ledger":%q,"amount":10} --as alice --id %s --patience 2m --timeout 2m`, ledger, id)
	}
	const deals = "SELECT string_agg(id || ':' || (SELECT count(*) FROM auditor.postings WHERE deal = d.deal), ' ' ORDER BY deal) " +
		"FROM auditor.deals d"
	u.awaitHealth()
	b.mirror(dir, "auditor")
	pay("kept", "west")
	var folders []string
	for seat := range 4 {
		folders = append(folders, filepath.Join(dir, "validators", fmt.Sprint("east-v", seat)))
	}
	u.run("devnet stop east 0")
	bare.run("validator backup %s %s/backup.tar.gz", folders[0], files)
	u.run("devnet recover east")
	pay("undone", "east")
	pay("split", "west")
	b.await(deals, "kept:3 undone:3 split:3")
	u.run("devnet kill east all")
	for _, folder := range folders {
		must(t, os.RemoveAll(filepath.Join(folder, "data")))
	}
	bare.run("recover %s --from %s/backup.tar.gz --cut %[2]s/east.cut", strings.Join(folders, " "), files)
	u.run("devnet recover east")
	awaitConnector := startNoting(t, "port run east/core --as alice --network "+dir+" --postgres "+b.URL)
	awaitConnector("Waiting until the cut has been accepted")
	u.run("accept %s/east.cut --none", files)
	awaitConnector(wallets.Name + ": ") // It has asked again, and there is no such port.
	b.mirror(dir, "alice")              // It begins while the ledger is closed.
	u.run("propose cut west %s/east.cut --out %[1]s/accept.proposal", files)
	u.run("devnet approve %s/accept.proposal", files)
	u.run("enact %s/accept.proposal", files)
	b.await(deals, "kept:3 undone:3 split:3") // The tables stay as they were until the ledger can be listed.
	u.reopen(dir, "east")
	u.awaitHealth()
	pay("later", "west")
	b.await(deals, "kept:3 split:1 later:3")
	b.await("SELECT string_agg(DISTINCT id, ' ') FROM auditor.events JOIN auditor.deals USING (deal) WHERE name = 'split'", "split")
	b.await("SELECT string_agg(id || ' ' || dropped_by, ',') FROM auditor.splits JOIN auditor.deals USING (deal)", "split east")
	b.await("SELECT balance FROM alice.balances WHERE key = 'east/wallet/of/alice'", firstBalance-2*11)
	b.await("SELECT balance FROM auditor.balances WHERE key = 'east/wallet/of/alice'", firstBalance-2*11)
}
