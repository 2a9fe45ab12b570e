package drive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"harbourline.example/calltree/tools/promises/record"
)

// The gateway and batch send calls on a member's behalf. Both are killed in mid-call, and the SDK then asks for the truth.

const (
	batchLines   = 10
	gatewayLife  = 5 * time.Second
	gatewayEvery = 200 * time.Millisecond
)

// relayed is an outcome as the command line's --json and the gateway write it.
type relayed struct{ ID, Outcome, Reason, Unapplied string }

func (told relayed) record(send *record.Send, relay string) {
	verdicts := map[string]record.Verdict{
		"committed": record.Accepted, "rejected": record.Rejected, "invalid": record.Rejected, "refused": record.Refused,
	}
	send.Relay, send.Saved, send.Verdict, send.Reason = relay, time.Now(), record.Unknown, told.Reason
	if verdict, known := verdicts[told.Outcome]; known {
		send.Verdict = verdict
	}
	if send.Verdict == record.Accepted && told.Unapplied == "" {
		send.Applied = send.Saved
	}
}

// written is a call as JSON, with one more field.
func written(call *record.Call, name string, value any) string {
	return encode(fields{"id": call.ID, "method": call.Method, "args": json.RawMessage(call.Args), name: value})
}

// passed waits for a time, and reports whether that came before the end.
func passed(wait time.Duration, end <-chan struct{}) bool {
	select {
	case <-end:
		return false
	case <-time.After(wait):
		return true
	}
}

// learn sends a call until the ledger answers. A refusal that was never sent says nothing of what another program has done.
func (c *clients) learn(ctx context.Context, call *record.Call) {
	for unsent := true; unsent && ctx.Err() == nil; {
		send := c.send(ctx, c.spare, call, usualPatience)
		unsent = send.Verdict == record.Refused && send.Outcome == nil
	}
}

// useGateway sends remittances through one gateway after another. Each takes up the calls that the last was killed with.
func (r *run) useGateway(ctx context.Context, stop <-chan struct{}) error {
	const payer = 1
	a, token := newAuthor(r.Seed, "gw"), filepath.Join(r.Network, "members", member(payer)+".token")
	var unanswered []*record.Call
	var users sync.WaitGroup
	for passed(gatewayEvery, stop) {
		address, err := freeAddress(ctx)
		gateway := r.calltree(ctx, "gateway", "--as", member(payer), "--listen", address)
		if err := errors.Join(err, gateway.Start()); err != nil {
			return err
		}
		calls := unanswered
		unanswered = nil
		for end := time.Now().Add(gatewayLife); time.Now().Before(end) && passed(gatewayEvery, stop); calls = nil {
			for _, call := range append(calls, a.remit(a.paymentBy(payer))) {
				keys := a.keyOnEachLedger(call)
				users.Go(func() {
					send := r.begin(call)
					told, err := post(ctx, address, token, call)
					told.record(send, "gateway")
					if err == nil {
						r.spawn(func() {
							r.readBack(keys)
							r.learn(ctx, call)
						})
						return
					}
					r.mu.Lock()
					defer r.mu.Unlock()
					unanswered = append(unanswered, call)
				})
			}
		}
		_, _ = gateway.Process.Kill(), gateway.Wait()
		users.Wait()
		unanswered = append(unanswered, calls...)
	}
	for _, call := range unanswered {
		r.spawn(func() { r.learn(ctx, call) })
	}
	return nil
}

func freeAddress(ctx context.Context) (string, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	return listener.Addr().String(), listener.Close()
}

func post(ctx context.Context, address, tokenFile string, call *record.Call) (told relayed, err error) {
	token, err := os.ReadFile(tokenFile)
	if err != nil {
		return told, err
	}
	body := written(call, "deadline_ms", call.Deadline.Milliseconds())
	request := must(http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address+"/v1/calls", strings.NewReader(body)))
	request.Header = http.Header{"Authorization": {"Bearer " + string(bytes.TrimSpace(token))}, "Content-Type": {"application/json"}}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return told, err
	}
	err = json.NewDecoder(response.Body).Decode(&told)
	return told, errors.Join(err, response.Body.Close())
}

// sendBatches runs each file of transfers twice, and kills the first run.
func (r *run) sendBatches(ctx context.Context, stop <-chan struct{}) error {
	a, file := newAuthor(r.Seed, "batch"), filepath.Join(r.Network, "promises.jsonl")
	for passed(time.Second, stop) {
		var text strings.Builder
		calls, sends := make([]*record.Call, batchLines), make([]*record.Send, batchLines)
		for i := range calls {
			call := a.transfer(a.payment(a.IntN(accounts)))
			fmt.Fprintln(&text, written(call, "signers", call.Signers))
			calls[i], sends[i] = call, r.begin(call)
		}
		if err := os.WriteFile(file, []byte(text.String()), 0o600); err != nil {
			return err
		}
		root, _, _ := strings.Cut(record.BatchMethod, "/")
		name := fmt.Sprintf("%s/%s/file-%.8x", root, calls[0].Signers[0], sha256.Sum256([]byte(text.String())))
		sealed, err := r.calltree(ctx, "batch", file, "--name", name, "--seal").Output()
		if err != nil {
			return fmt.Errorf("sealing a batch: %w", err)
		}
		batch := []string{"batch", file, "--rows", fmt.Sprint(batchLines), "--name", strings.TrimSpace(string(sealed))}
		first := r.calltree(ctx, append(batch, "--parallel", "2")...)
		if err := first.Start(); err != nil {
			return err
		}
		time.Sleep(time.Duration(a.Int64N(int64(time.Second))))
		_, _ = first.Process.Kill(), first.Wait()

		second := r.calltree(ctx, append(batch, "--json")...)
		output, _ := second.Output()
		r.expect(record.Relayed, "the exit code of a batch", fmt.Sprint(second.ProcessState.ExitCode()), "0", "4", "5")
		lines := json.NewDecoder(bytes.NewReader(output))
		for i, call := range calls {
			var told relayed
			err := lines.Decode(&told)
			r.expect(record.Relayed, fmt.Sprintf("line %d of a batch (%v)", i+1, err), told.ID, call.ID)
			told.record(sends[i], record.BatchRelay)
			r.spawn(func() { r.learn(ctx, call) })
		}
	}
	return nil
}
