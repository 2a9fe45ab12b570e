package cli_test

import (
	"io"
	"net"
	"os"
	"testing"

	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/protocol/genesis"
)

func TestCheckRefusesWhatWouldStopAValidatorAtOnce(t *testing.T) {
	c := found(t, genesis.DefaultEngine)
	for name, file := range map[string]string{"east1": "format-99", "east2": "rolled-back", "east3": "retired"} {
		must(t, os.Mkdir(c.path(name, "data"), 0o700))
		write(t, c.path(name, "data", file), "")
	}
	c.try("validator check %s", c.path("east1")).exits(1).says("format 99")
	c.try("validator check %s", c.path("east2")).exits(1).says("cannot be used again")
	c.try("validator check %s", c.path("east3")).exits(1).says("does not name the keys")

	// It cannot tell whose key this is, so it does not erase it.
	must(t, os.Remove(c.path("east3", "bls.key")))
	must(t, os.Chmod(c.path("east3", "node.key"), 0o644))
	c.try("validator %s", c.path("east3")).exits(1).says("node_key: ")
	write(t, c.path("east3", "node.key"), "\x00\x00") // It was stopped while it was erasing that.
	c.run("validator check %s", c.path("east3")).says("has been replaced")

	settings, err := config.LoadValidator(c.path("east4"))
	must(t, err)
	node, err := settings.Node(nil, io.Discard)
	must(t, err)
	taken, err := net.Listen("tcp", node.PeerListen)
	must(t, err)
	c.try("validator check %s", c.path("east4")).exits(1).says("listening for other validators")
	must(t, taken.Close())
	c.run("validator check %s", c.path("east4"))
}
