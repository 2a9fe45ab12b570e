package config

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/testing/seven"
)

func write(t *testing.T, path, text string) string {
	t.Helper()
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func wantError(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want %q", err, want)
	}
}

func create(dir, name string, beforeHost ...string) error {
	settings := DefaultValidator()
	settings.Name, settings.Ledger = name, "cash"
	host := strings.Join(beforeHost, "") + name + ".test"
	_, err := settings.Create(dir, Key{Signer: identity.GenerateKey()}, host+":7000", host+":7001")
	return err
}

const shortest = `name = "v"
ledger = "cash"
peer_listen = ":7000"
api_listen = ":7001"
`

func TestSettingsErrorsNameTheField(t *testing.T) {
	for text, want := range map[string]string{
		shortest + `colour = "red"`:              `line 5: unknown field "colour"`,
		shortest + `notes = "data/notes"`:        `notes: must be outside data`,
		shortest + `data = 3`:                    `line 5: data = 3`,
		shortest + `data = ""`:                   `data: must be given`,
		shortest + `log_level = "loud"`:          `line 5: log_level`,
		shortest + `admin_listen = "9000"`:       `admin_listen: "9000" is not host:port`,
		shortest + `proxy = "a b:1080"`:          `proxy: "a b:1080" is not host:port`,
		"\xff\xfen\x00a\x00":                     "UTF-16",
		shortest + "# caf\xe9":                   "not in UTF-8",
		shortest + `proxy = "`:                   `line 5: proxy`,
		strings.Replace(shortest, "v", "a b", 1): `name "a b" must be`,
		"":                                       `api_listen: must be given`,
	} {
		_, err := LoadValidator(write(t, filepath.Join(t.TempDir(), ValidatorFile), text))
		wantError(t, err, want)
	}
}

func TestAValidatorKeepsAllOfItsHistoryUnlessItIsToldOtherwise(t *testing.T) {
	created := t.TempDir()
	if err := create(created, "v"); err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{created, write(t, filepath.Join(t.TempDir(), ValidatorFile), shortest)} {
		settings, err := LoadValidator(path)
		if err != nil {
			t.Fatal(err)
		}
		if node, _ := settings.Node(nil, io.Discard); node.ArchiveBytes != 0 { // The error is for the missing genesis.
			t.Errorf("%s keeps only %d bytes", path, node.ArchiveBytes)
		}
	}
}

func TestWindowsTextReadsLikeAnyOther(t *testing.T) {
	dir := t.TempDir()
	write(t, filepath.Join(dir, ValidatorFile), "\ufeff"+strings.ReplaceAll(shortest, "\n", "\r\n\r\n"))
	settings, err := LoadValidator(dir)
	if err != nil || settings.Name != "v" || settings.Data != filepath.Join(dir, "data") {
		t.Fatalf("got %+v, %v", settings, err)
	}
}

func TestKeysArePrivateAndNeverReplaced(t *testing.T) {
	dir := t.TempDir()
	if err := create(dir, "v"); err != nil {
		t.Fatal(err)
	}
	wantError(t, create(dir, "v"), "holds a validator already")
	settings, err := LoadValidator(dir)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := settings.Keys(); err != nil {
		t.Fatal(err)
	}
	if err := os.Chmod(settings.BLSKey, 0o644); err != nil {
		t.Fatal(err)
	}
	_, err = settings.Keys()
	wantError(t, err, "bls_key: ")
}

func TestGenesisFromPublicFiles(t *testing.T) {
	dir := t.TempDir()
	for _, name := range []string{"alice", "audit"} {
		if _, _, err := NewMember(dir, name, Key{Signer: identity.GenerateKey()}); err != nil {
			t.Fatal(err)
		}
	}
	var validators string
	for seat := range seven.Seats {
		name := fmt.Sprint("v", seat)
		if err := create(filepath.Join(dir, name), name); err != nil {
			t.Fatal(err)
		}
		validators += fmt.Sprintf("%q,", name+"/"+PublicFile)
	}
	// A member cannot make itself an auditor.
	alice := filepath.Join(dir, MembersFolder, "alice.json")
	text, err := os.ReadFile(alice)
	if err != nil {
		t.Fatal(err)
	}
	write(t, alice, string(bytes.Replace(text, []byte("{"), []byte(`{"auditor": true,`), 1)))
	write(t, filepath.Join(dir, "cash.jsonl"), `{"key": "cash/bank/a", "value": 5}`)
	plan := `name = "test"
members = ["members/alice.json"]
auditors = ["members/audit.json"]
[[ledger]]
name = "cash"
state = "cash.jsonl"
contracts = {vault = 2, bank = 1}
limits = {id_retention = "2h", block_steps = 500_000}
validators = [` + validators + "]"

	file, err := AssembleGenesis(write(t, filepath.Join(dir, "plan.toml"), plan))
	if err != nil {
		t.Fatal(err)
	}
	cash := file.Ledger("cash")
	if file.Members[0].Auditor || !file.Members[1].Auditor {
		t.Errorf("wrong auditors: %v", file.Members)
	}
	if cash.Contracts[0].Name != "bank" || cash.Limits.IdRetentionMs != 7_200_000 || cash.Limits.BlockSteps != 500_000 ||
		len(cash.StateHash) == 0 {
		t.Errorf("the plan was not followed: %v", cash)
	}

	byHash := strings.Replace(plan, `state = "cash.jsonl"`, fmt.Sprintf(`state_sha256 = "%x"`, cash.StateHash), 1)
	same, err := AssembleGenesis(write(t, filepath.Join(dir, "plan.toml"), byHash))
	if err != nil || !bytes.Equal(same.ID, file.ID) {
		t.Errorf("naming the state by its hash gave another genesis, or %v", err)
	}

	for _, bad := range [][3]string{
		{`"2h"`, `"1ns"`, "milliseconds"}, {`"2h"`, `"0s"`, "zero"}, {`"2h"`, "7200", "missing unit"},
		{"500_000", "0", "zero"}, {"500_000", "1.5", "whole number"}, {"500_000", "4294967297", "whole number"},
		{"vault = 2", "vault = 0", "zero"},
	} {
		_, err = AssembleGenesis(write(t, filepath.Join(dir, "plan.toml"), strings.Replace(plan, bad[0], bad[1], 1)))
		wantError(t, err, bad[2])
	}
	wantError(t, create(t.TempDir(), "v", " "), "is not host:port")
	_, err = AssembleGenesis(write(t, filepath.Join(dir, "plan.toml"), strings.Replace(plan, "v1/", "v0/", 1)))
	wantError(t, err, `seat 1 of ledger "cash" has the same key as seat 0`)
	_, err = AssembleGenesis(write(t, filepath.Join(dir, "plan.toml"), strings.Replace(plan, "v1/public.json", "v1/node.key", 1)))
	wantError(t, err, "node.key is not a validator's public file")
	write(t, filepath.Join(dir, "cash.jsonl"), `{"key": "cash/bank/a", "value": 5}`+"\n"+`{"key": "cash/bank/b", "value": -5}`)
	_, err = AssembleGenesis(write(t, filepath.Join(dir, "plan.toml"), plan))
	wantError(t, err, "cash.jsonl, line 2: balance bank/b is -5")
	write(t, filepath.Join(dir, "cash.jsonl"), strings.Repeat(`{"key": "cash/bank/a", "value": 5}`+"\n", 2))
	_, err = AssembleGenesis(write(t, filepath.Join(dir, "plan.toml"), plan))
	wantError(t, err, "has bank/a twice")
	write(t, filepath.Join(dir, "cash.jsonl"), `{"key": "cash/bank/a", "value": 1e6}`)
	_, err = AssembleGenesis(write(t, filepath.Join(dir, "plan.toml"), plan))
	wantError(t, err, "1e6")
	write(t, filepath.Join(dir, "cash.jsonl"), `{"key": "cash/rooms/a", "value": 5}`)
	_, err = AssembleGenesis(write(t, filepath.Join(dir, "plan.toml"), plan))
	wantError(t, err, "rooms")
	if _, err = AssembleGenesis(write(t, filepath.Join(dir, "plan.toml"), plan+"\nlater_contracts = ['rooms']")); err != nil {
		t.Error(err)
	}
}
