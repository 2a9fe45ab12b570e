package cli_test

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/wire"
)

// folderWithout returns a network folder that has bob's key, and knows all the ledgers but one.
func folderWithout(t *testing.T, dir, ledger string) string {
	t.Helper()
	network, err := config.OpenNetwork(dir)
	must(t, err)
	trust, err := network.Trust()
	must(t, err)
	file, err := trust.Checkpoint()
	must(t, err)
	checkpoint := new(wire.Checkpoint)
	must(t, protojson.Unmarshal(file, checkpoint))
	place := slices.Index(trust.Ledgers(), ledger)
	checkpoint.Ledgers = slices.Delete(checkpoint.Ledgers, place, place+1)
	narrow := t.TempDir()
	must(t, os.Mkdir(filepath.Join(narrow, config.MembersFolder), 0o700))
	for _, name := range []string{config.GenesisFile, filepath.Join(config.MembersFolder, "bob.key")} {
		write(t, filepath.Join(narrow, name), read(t, filepath.Join(dir, name)))
	}
	write(t, filepath.Join(narrow, config.CheckpointFile), protojson.Format(checkpoint))
	return narrow
}

func TestARevokedKeyStaysRevokedWhicheverLedgersAreSilentOrUnknown(t *testing.T) {
	_, dir := startDevnet(t, "--ledgers", "shop,bank,tax", "--members", "bob", "--seats", "4")
	u, narrow := user{t, "--as bob -n " + dir}, user{t, "--as bob -n " + folderWithout(t, dir, "tax")}
	const add, hurried = "delegate add %s --read bank/ --expires 1h", " --timeout 3s"
	for _, name := range []string{"ann", "ben", "cat"} {
		u.run(add, name)
	}
	u.run("delegate revoke ann --ledger shop")
	u.try("delegate renew ann --expires 2h").exits(2).says("has revoked that key on shop").omits("certified in block")

	narrow.try("delegate renew ben --expires 2h").exits(5).says("has registered the ledger tax").omits("certified in block")
	narrow.try("delegate revoke ben").exits(5).says("not known to be revoked on tax").lineWith("shop").says("certified in block")
	narrow.run("delegate revoke cat --without tax")
	u.run("delegate list").lineWith("ben").says("tax").omits("bank,")

	operator := user{t, "-n " + dir}
	operator.run("devnet kill shop all")
	u.try("delegate renew ann --expires 2h"+hurried).exits(5).says("may have been revoked on", "shop").omits("certified in block")
	u.try(add+hurried, "dan").exits(5).says("may have been revoked on", "shop")
	u.run("delegate list --ledger bank").omits("dan")
	u.run(add+" --without shop", "dan").lineWith("shop").says("skipped", "passed over")
	u.try(add+" --without shop --ledger shop", "dan").exits(2)
	u.await("certified in block", "delegate revoke dan"+hurried).exits(5).says("not known to be revoked on", "shop")

	operator.decree("expel bank shop")
	u.try(add+" --timeout 8s", "eve").exits(5).says("may have been revoked on", "shop")
	operator.decree("expel tax shop")
	u.run(add, "eve").lineWith("shop").says("skipped", "expelled")
	u.run("delegate revoke eve").lineWith("tax").says("revoked")
}

func TestAProgramCannotAddAKeyThatAnotherLedgerMayHaveRevoked(t *testing.T) {
	_, dir := startDevnet(t, "--ledgers", "shop,bank", "--members", "bob", "--seats", "4")
	var bob client.Signer
	open := func(dir string) *client.Client {
		network, err := config.OpenNetwork(dir)
		must(t, err)
		trust, err := network.Trust()
		must(t, err)
		key, err := network.Key("bob")
		must(t, err)
		bob = client.Signer{Name: "bob", Key: key}
		c := client.New(client.Config{Trust: trust})
		t.Cleanup(func() { c.Close() })
		return c
	}
	whole, narrow, ctx := open(dir), open(folderWithout(t, dir, "shop")), t.Context()
	key, err := identity.PublicKey(identity.GenerateKey())
	must(t, err)
	clerk := client.Delegate{Name: "clerk", PublicKey: key, Reads: []string{"bank/"}, Expires: time.Now().Add(time.Hour)}
	_, err = whole.RevokeDelegate(ctx, bob, "shop", key)
	must(t, err)
	_, err = whole.AddDelegate(ctx, bob, "bank", clerk)
	require.ErrorIs(t, err, client.ErrInvalid)
	_, err = narrow.AddDelegate(ctx, bob, "bank", clerk)
	require.ErrorContains(t, err, "has registered the ledger shop")
	_, err = narrow.AddDelegate(ctx, bob, "bank", clerk, "shop")
	must(t, err)

	require.ErrorIs(t, narrow.RevokeDelegateEverywhere(ctx, bob, key), client.ErrUnknown)
	_, revoked, err := whole.FindDelegate(ctx, bob, "bank", "", key)
	must(t, err)
	require.True(t, revoked)
	must(t, whole.RevokeDelegateEverywhere(ctx, bob, key))
}

func TestARevocationByNameAloneCanBeRepeatedUntilItSucceeds(t *testing.T) {
	_, dir := startDevnet(t, "--ledgers", "shop,bank,tax", "--members", "bob", "--seats", "4")
	u, operator := user{t, "--as bob -n " + dir}, user{t, "-n " + dir}
	for name, ledgers := range map[string]string{"ann": "shop,bank,tax", "ben": "bank"} {
		u.run("delegate add %s --read bank/ --expires 1h --ledger %s", name, ledgers)
		must(t, os.Remove(filepath.Join(dir, config.MembersFolder, "bob", name+".key")))
	}
	operator.run("devnet kill shop all")
	first := u.await("repeat this with the public key", "delegate revoke ann --timeout 3s").exits(5)
	const again = "delegate revoke ann --public-key %s"
	key := regexp.MustCompile(`[0-9a-f]{64,}`).FindString(first.stderr)
	u.try(again+" --timeout 3s", key).exits(5)
	u.run(again+" --without shop", key).lineWith("bank").says("certified in block")
	u.run("delegate add ann --read bank/ --expires 1h --ledger bank --without shop")
	u.run(again+" --without shop", key).lineWith("bank").says("has been left alone")
	u.run("delegate revoke ann --without shop").lineWith("bank").says("certified in block")
	must(t, os.Remove(filepath.Join(dir, config.MembersFolder, "bob", "ann.key")))
	u.try("delegate revoke ann --without shop").exits(2).says("has a delegate named ann", "public key")

	operator.decree("expel bank shop")
	operator.decree("expel tax shop")
	u.try("delegate revoke ann").exits(2).says("has a delegate named ann").lineWith("shop").says("expelled")
	u.run(again, key).lineWith("tax").says("certified in block")
	u.run("delegate revoke ben").lineWith("tax").says("certified in block")
}
