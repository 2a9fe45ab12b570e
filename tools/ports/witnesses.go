package main

import (
	"bufio"
	"context"
	"encoding/hex"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

// command runs one of this program's `port` commands on the rig's network.
func (r *rig) command(args []string, flags ...string) *exec.Cmd {
	command := exec.Command(os.Args[0], slices.Concat([]string{"port"}, args, []string{"--network", r.network.Dir}, flags)...)
	command.Stderr = os.Stderr
	return command
}

// deploy runs `port deploy`, and returns the place.
func (r *rig) deploy(name string, flags ...string) ([]byte, error) {
	var said strings.Builder
	command := r.command([]string{"deploy", cash + "/" + name}, flags...)
	command.Stderr = &said
	place, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("port deploy: %w: %s", err, &said)
	}
	return hex.DecodeString(strings.TrimSpace(string(place)))
}

// startConnectors starts the honest witnesses, unless they are running.
func (r *rig) startConnectors() error {
	for i := len(r.connectors); i < r.witnesses-r.liars && r.system.flags(i) != nil; i++ {
		command := r.command([]string{"run", r.portName(), "--as", r.port.Witnesses[i]}, r.system.flags(i)...)
		out, err := command.StdoutPipe()
		if err != nil {
			return err
		}
		if err := command.Start(); err != nil {
			return err
		}
		r.connectors = append(r.connectors, command)
		if !bufio.NewScanner(out).Scan() {
			return fmt.Errorf("the connector of %s has not started", r.port.Witnesses[i])
		}
	}
	return nil
}

func (r *rig) killConnectors() {
	for _, command := range r.connectors {
		_ = command.Process.Kill() // It may have ended already, and how does not matter.
		_ = command.Wait()
	}
	r.connectors = nil
}

// lie is a witness that never looks outside, and so answers first. It agrees with the other liars that every try is held, that
// every ending has been confirmed, and that the books differ.
func (r *rig) lie(ctx context.Context, name string) {
	report := client.PortReport{Limit: port.PageOrders}
	for ; ctx.Err() == nil; sleep(ctx, 5*time.Millisecond) {
		page, err := r.client.ExchangeOrders(ctx, r.signer(name), r.portName(), report)
		if err != nil {
			continue
		}
		report.After, report.Answers, report.Audit = page.Next, nil, &wire.PortAudit{Review: page.Status.Review}
		for _, order := range page.Orders {
			answer := port.Answer{ID: order.ID, Verb: order.Verb, State: port.Confirmed}
			if order.Verb == port.Try {
				answer.State = port.Held
			}
			report.Answers = append(report.Answers, answer, answer, answer)
		}
	}
}
