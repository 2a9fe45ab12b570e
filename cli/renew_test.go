package cli_test

import (
	"slices"
	"strings"
)

// testRenewal takes a file with a receipt from before a rotation, and one from after it.
func testRenewal(u user, file, genesis string) {
	lines := strings.SplitAfter(read(u.T, file), "\n")
	backwards := write(u.T, file+".backwards", lines[1]+lines[0])
	u.run("verify %s --trust %s", backwards, genesis).says("call early of bob", "1 of these receipts", "wallets renew")
	u.run("verify %s", file).says("call early of bob", "call late of bob").omits("renew")
	testVerifyingWithNoValidators(u, file)

	u.run("renew %s %s.new", file, file).says("1 of 2 receipts gained an anchor")
	u.run("verify %s.new", file).says("call early of bob", "call late of bob")
	u.run("verify %s.new --trust %s", file, genesis).says("call early of bob").omits("renew")
	u.try("renew %s %s", backwards, file).exits(2).says("exists already")

	foreign := strings.Replace(lines[0], `"ledger":"east"`, `"ledger":"west"`, 1)
	mixed := write(u.T, file+".mixed", foreign+lines[0])
	u.try("renew %s %s.new", mixed, mixed).exits(3).says("1 of 2 receipts were not renewed", "number 1")
	want := []string{foreign, strings.SplitAfter(read(u.T, file+".new"), "\n")[0], ""}
	if got := strings.SplitAfter(read(u.T, mixed+".new"), "\n"); !slices.Equal(got, want) {
		u.Errorf("got %q, want %q", got, want)
	}
}

// testVerifyingWithNoValidators takes a file whose first receipt needs an anchor.
func testVerifyingWithNoValidators(u user, file string) {
	u.run("devnet kill east all")
	u.try("verify %s", file).exits(1).says("line 1", "has no anchor", "could not be fetched")
	u.run("devnet recover east")
	u.awaitHealth()
}
