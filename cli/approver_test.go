package cli_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// The approvers work in folders that have nothing but their keys and the genesis. That of seat 0 is in a token.
func TestApproversGovernAndCutFromOffline(t *testing.T) {
	t.Parallel()
	_, dir := startDevnet(t, "--seats", "4", "--scheme", "ed25519")
	files, bare, u := t.TempDir(), user{t, ""}, user{t, "--network " + dir}
	path := func(name string) string { return filepath.Join(files, name) }
	folder := func(seat int) string { return filepath.Join(dir, "validators", fmt.Sprint("east-v", seat)) }
	attach := func(name string, seat int, flags string) string {
		bare.run("approver init %s %s", path(name), flags)
		write(t, path(name+"/genesis.pb"), read(t, filepath.Join(dir, "genesis.pb")))
		bare.run("approver attach %s %s", path(name+"/approver.json"), folder(seat))
		return write(t, path(name+".json"), read(t, folder(seat)+"/public.json"))
	}
	u.run("health --wait %v", patience/2).says("east: no seat has an approver")
	bare.try("approver init %s/inside", folder(0)).exits(1).says("kept apart")
	must(t, os.Symlink(folder(0)+"/data", path("link")))
	bare.try("approver init %s", path("link/inside")).exits(1).says("kept apart")
	u.try("propose approvers east %s/public.json -o %s", folder(0), path("none")).exits(1).says("names no approver")

	stolen := attach("thief", 0, "")
	public := []string{attach("0", 0, (&consortium{user: bare, root: files}).sealKey("token"))}
	for seat := 1; seat < 4; seat++ {
		public = append(public, attach(fmt.Sprint(seat), seat, ""))
	}
	u.run("propose approvers east %s -o %s", stolen, path("theft"))
	bare.try("approve %s --validator %s", path("theft"), folder(0)).exits(1).says("does not name")
	u.decree("approvers east %s", strings.Join(public, " ")).says("STOP VERIFYING")
	u.run("enacted east") // Its answer is from the next epoch.
	u.awaitHealth()
	u.run("health east --wait %v", patience/2).omits("approver")

	// The key of seat 3 is lost.
	u.run("propose approvers east %s -o %s", attach("new", 3, ""), path("replace"))
	bare.try("approve %s --validator %s", path("replace"), folder(0)).exits(1).says("its node key has no say")
	bare.try("approve %s --validator %s --approver %s", path("replace"), folder(0), path("1")).exits(1).says("is not the approver")
	u.run("devnet approve %s", path("replace"))
	u.try("enact %s", path("replace")).exits(1).says("0 of the").omits("was replaced")
	var checked struct{ Fingerprint string }
	bare.run("approve %s --validator %s --dry-run --json", path("replace"), folder(0)).decode(&checked)
	bare.try("approve %s --approver %s", path("replace"), path("0")).exits(2).says("--fingerprint")
	bare.try("approve %s --approver %s --fingerprint %s", path("theft"), path("0"), checked.Fingerprint).
		exits(1).says("nothing was signed")
	bare.run("approve %s --approver %s --fingerprint %s", path("replace"), path("0"), checked.Fingerprint).says("yours is added")
	for seat := 1; seat < 3; seat++ {
		bare.run("approve %s --validator %s --approver %s", path("replace"), folder(seat), path(fmt.Sprint(seat)))
	}
	u.run("enact %s", path("replace"))
	u.awaitHealth()
	u.run("enacted east --as auditor").says("east-v0, by its NODE KEY", "east-v2, by its approver", checked.Fingerprint, "APPROVERS")
	u.run("enacted east --as alice --json").says(`"by_node_key":false`, "the set of validators").omits(`"proposal"`)

	u.run("devnet stop east all")
	all, file := fmt.Sprint(folder(0), " ", folder(1), " ", folder(2), " ", folder(3)), path("east.cut")
	bare.try("recover %s --cut %s --approver %s", all, file, path("3")).exits(1).says("approves for no seat")
	bare.try("recover %s --cut %s --seat 0=%s", all, file, stolen).exits(1).says("its own public file does not name")
	var found struct {
		Cut struct {
			Fingerprint string
			Lacks       int `json:"lacks_signatures"`
		}
	}
	if bare.run("recover %s --cut %s --approver %s --json", all, file, path("1")).decode(&found); found.Cut.Lacks != 2 {
		t.Fatalf("with four node keys and one approver, the cut lacks %d signatures", found.Cut.Lacks)
	}
	sign := func(approver, fingerprint string) result {
		return bare.try("approve %s --approver %s --fingerprint %s", file, path(approver), fingerprint)
	}
	sign("0", checked.Fingerprint).exits(1).says("nothing was signed")
	sign("3", found.Cut.Fingerprint).exits(1).says("signs for no seat")
	sign("0", found.Cut.Fingerprint).exits(0).says("2 of the 3")
	sign("new", found.Cut.Fingerprint).exits(0).says("3 of the 3")
	bare.run("recover %s --cut %s", all, file).says("east-v3 will begin the cut's epoch")
	u.run("devnet recover east")
	u.run("accept %s --none", file)
	u.decree("cut west %s", file)
}
