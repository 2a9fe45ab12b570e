package cli_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"harbourline.example/calltree/internal/ops/view"
)

// lookUpDelay names the variable that gives a process a name server of its own, which knows every name as this machine's.
const lookUpDelay = "CALLTREE_TEST_LOOK_UP_DELAY"

func useNameServer() {
	delay, err := time.ParseDuration(os.Getenv(lookUpDelay))
	if err != nil {
		return
	}
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		asker, server := net.Pipe()
		go answerLookUp(server, delay)
		return timeless{asker}, nil
	}}
}

// timeless ignores the timeout in this machine's settings for look-ups.
type timeless struct{ net.Conn }

func (timeless) SetDeadline(time.Time) error { return nil }

func answerLookUp(conn net.Conn, delay time.Duration) {
	defer conn.Close()
	var m dnsmessage.Message
	asked := make([]byte, 1024)
	if n, err := conn.Read(asked); err != nil || m.Unpack(asked[2:n]) != nil {
		return
	}
	if m.Response, m.Authoritative = true, true; m.Questions[0].Type == dnsmessage.TypeA {
		header := dnsmessage.ResourceHeader{Name: m.Questions[0].Name, Class: dnsmessage.ClassINET}
		m.Answers = []dnsmessage.Resource{{Header: header, Body: &dnsmessage.AResource{A: [4]byte{127, 0, 0, 1}}}}
	}
	time.Sleep(delay)
	reply, _ := m.Pack()
	_, _ = conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(reply))), reply...))
}

func startWithNames(t *testing.T, delay time.Duration, line string) (*process, *bytes.Buffer) {
	out, args := new(bytes.Buffer), []string{lookUpDelay + "=" + delay.String(), os.Args[0]}
	return startProgram(t, "env", out, append(args, strings.Fields(line)...)...), out
}

// awaitWithNames repeats a command until it says something. Each run is a new process, which has looked up no name yet.
func awaitWithNames(t *testing.T, delay time.Duration, text, line string) {
	t.Helper()
	for deadline := time.Now().Add(patience); ; {
		p, out := startWithNames(t, delay, line)
		if <-p.ended; strings.Contains(out.String()+p.log.String(), text) {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("%s\ndoes not say %q:\n%s%s", line, text, out, &p.log)
		}
	}
}

func TestShortWaitsBeginOnceNamesHaveBeenLookedUp(t *testing.T) {
	c := &consortium{user: user{T: t}, root: t.TempDir()}
	t.Cleanup(c.ports.Release)
	c.run("member init auditor %s", c.root)
	plan := "name = 'named'\nauditors = ['members/auditor.json']\n"
	for _, ledger := range []string{"east", "west"} {
		plan += fmt.Sprintf("[[ledger]]\nname = %q\ncontracts = {wallet = 2}\nvalidators = [", ledger)
		for _, name := range seats(ledger)[:4] {
			peer, err := c.ports.Take("127.0.0.1")
			must(t, err)
			api, err := c.ports.Take("127.0.0.1")
			must(t, err)
			c.run("validator init %s --name %s --ledger %s --peer-address %s --api-address %s",
				c.path(name), name, ledger, peer, strings.Replace(api, "127.0.0.1", name+".bank.test", 1))
			plan += fmt.Sprintf("'%s/public.json',", name)
		}
		plan += "]\n"
	}
	c.run("genesis assemble %s %s", write(t, c.path("plan.toml"), plan), c.path("genesis.pb"))
	for _, name := range seats("east")[:4] {
		c.pass("genesis.pb", name+"/genesis.pb")
		startWithNames(t, 0, "validator "+c.path(name))
	}
	folder := " -n " + c.root
	awaitWithNames(t, 0, "no_record", "status east first"+folder)
	source := write(t, c.path("s.star"), "def run(ctx): pass\nmethod(run, any_member = True)\n")
	for kind, terms := range map[string]string{"contract": "s --source " + source, "site": "east0=oslo", "expel": "west"} {
		awaitWithNames(t, 0, "Change", fmt.Sprint("propose ", kind, " east ", terms, " --out ", c.path(kind), folder))
	}
	for _, name := range seats("east")[:3] {
		c.run("approve %s --validator %s", c.path("expel"), c.path(name))
	}
	awaitWithNames(t, 0, "enacted", "enact "+c.path("expel")+folder)

	// The wait for a draft's version is the longest.
	const slow = view.VersionWait + time.Second
	for text, line := range map[string]string{
		"has no contract of this name yet":      "review " + c.path("contract"),
		"Sites afterwards":                      "review " + c.path("site"),
		"west does not answer, and is left out": "member list auditor",
		"version 2":                             "prepare east/wallet.pay {} --signers auditor --out " + c.path("draft"),
	} {
		t.Run(text, func(t *testing.T) {
			t.Parallel()
			awaitWithNames(t, slow, text, line+folder)
		})
	}
}
