package cli_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"harbourline.example/calltree/cli"
	"harbourline.example/calltree/internal/protocol/genesis"
)

func TestABackupIsWrittenThroughALinkOrAPipe(t *testing.T) {
	c, east := found(t, genesis.DefaultEngine), seats("east")
	c.start(east...)
	c.auditor.awaitHealth()
	c.kill(east...)
	far, link, pipe := c.path("far/east.tar.gz"), c.path("link"), c.path("pipe")
	leftByAKill := c.path("far/.calltree-scratch-1")
	must(t, os.MkdirAll(leftByAKill, 0o700))
	must(t, os.Symlink(far, link))
	c.try("validator backup %s %s", c.path("east0"), link).exits(1).says("does not exist")

	write(t, far, "a key")
	c.try("validator backup %s %s", c.path("east0"), link).exits(1).says("not a validator's backup")
	if read(t, far) != "a key" {
		t.Error("a file of another kind has been replaced")
	}

	write(t, far, "")
	c.run("validator backup %s %s", c.path("east0"), link)
	c.run("validator backup %s %s", c.path("east0"), link)
	if names, _ := filepath.Glob(c.path("far/*")); !strings.HasPrefix(read(t, far), "\x1f\x8b") || len(names) != 1 {
		t.Errorf("the far copy is old, or has others beside it: %v", names)
	}

	must(t, syscall.Mkfifo(pipe, 0o600))
	piped := make(chan []byte)
	go func() {
		contents, _ := os.ReadFile(pipe)
		piped <- contents
	}()
	c.run("validator backup %s %s", c.path("east0"), pipe)
	if info, err := os.Stat(pipe); err != nil || info.Mode().IsRegular() {
		t.Fatal("the pipe has been replaced", err)
	}
	if contents := <-piped; !strings.HasPrefix(string(contents), "\x1f\x8b") {
		t.Errorf("the pipe gave %d bytes", len(contents))
	}
	testAStalledBackupCanBeStopped(t, c.path("east0"), pipe)
}

// The pipe has no reader until the command has ended.
func testAStalledBackupCanBeStopped(t *testing.T, folder, pipe string) {
	stopped, stop := context.WithCancel(t.Context())
	stop()
	var said strings.Builder
	code := cli.Run(stopped, wallets, []string{"validator", "backup", folder, pipe}, &said, &said)
	if code == 0 || !strings.Contains(said.String(), context.Canceled.Error()) {
		t.Fatalf("it exits with %d: %s", code, &said)
	}
	if contents := read(t, pipe); contents != "" {
		t.Errorf("it has gone on to write %d bytes", len(contents))
	}
}
