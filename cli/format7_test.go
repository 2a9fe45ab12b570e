package cli_test

import (
	"path/filepath"
	"testing"
)

func TestWhatFormat7BringsWaitsForEachLedgersSwitch(t *testing.T) {
	t.Parallel()
	_, dir := startDevnet(t, "--format", "6", "--scheme", "ed25519")
	u, file := user{t, "-n " + dir}, filepath.Join(t.TempDir(), "sums.proposal")
	sums := write(t, filepath.Join(t.TempDir(), "sums.star"), "def add(ctx):\n    return sum([1])\nmethod(add)\n")
	u.try("propose contract east sums --source %s --out %s", sums, file).exits(1).says("sum", "`propose format`")
	u.run("devnet switch east")
	u.run("propose contract east sums --source %s --out %s", sums, file)
	added := u.run("delegate add clerk --as alice --method east/wallet.pay --expires 1h")
	added.lineWith("certified").says("east", "added")
	added.lineWith("west").says("skipped", "format 7")
}
