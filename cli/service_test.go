package cli_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"
)

// daemon is a service that logs JSON, and has an admin address.
type daemon struct {
	*testing.T
	*exec.Cmd
	log   *bufio.Scanner
	admin string
}

func startDaemon(t *testing.T, line string) *daemon {
	args := strings.Fields(line + " --log-json --admin-listen 127.0.0.1:0")
	d := &daemon{T: t, Cmd: exec.CommandContext(t.Context(), os.Args[0], args...)}
	log, err := d.StderrPipe()
	must(t, err)
	_, err = d.StdinPipe()
	must(t, err)
	must(t, d.Start())
	t.Cleanup(func() { _ = d.Wait() })
	d.log = bufio.NewScanner(log)
	d.admin = d.awaitLine(`metrics are at (\S+)`)
	return d
}

// awaitLine returns the pattern's group in the next message that has it. Each line until then must be JSON.
func (d *daemon) awaitLine(pattern string) string {
	d.Helper()
	for d.log.Scan() {
		var line struct{ Msg, Service string }
		if err := json.Unmarshal(d.log.Bytes(), &line); err != nil || line.Service == "" {
			d.Fatal("it has logged", d.log.Text())
		}
		if found := regexp.MustCompile(pattern).FindStringSubmatch(line.Msg); found != nil {
			return found[1]
		}
	}
	d.Fatal("it never logged", pattern)
	return ""
}

func (d *daemon) await(path, pattern string) {
	d.Helper()
	var body []byte
	for deadline := time.Now().Add(patience); !regexp.MustCompile(pattern).Match(body); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			d.Fatalf("%s lacks %s:\n%s", path, pattern, body)
		}
		response, err := http.Get(d.admin + path)
		must(d.T, err)
		body, _ = io.ReadAll(response.Body)
		response.Body.Close()
	}
}

func TestAGatewayShowsHowItFaresAndDrains(t *testing.T) {
	t.Parallel()
	_, dir := startDevnet(t, "--seats", "4", "--scheme", "ed25519")
	d := startDaemon(t, "gateway --listen 127.0.0.1:0 --as alice --network "+dir)
	url := d.awaitLine(`Gateway (\S+)`)
	d.await("/health", `"ready":true`)
	token := strings.TrimSpace(read(t, filepath.Join(dir, "members", "alice.token")))
	send := func(method, path string, body io.Reader) <-chan int {
		request, err := http.NewRequestWithContext(t.Context(), method, url+path, body)
		must(t, err)
		request.Header.Set("Authorization", "Bearer "+token)
		status := make(chan int, 1)
		go func() {
			defer close(status)
			if response, err := http.DefaultClient.Do(request); err == nil {
				defer response.Body.Close()
				if _, err := io.ReadAll(response.Body); err == nil {
					status <- response.StatusCode
				}
			}
		}()
		return status
	}
	<-send(http.MethodGet, "/v1/member", nil)
	<-send(http.MethodGet, "/v1/made-up", nil)
	d.await("/metrics", `requests_total{code="200",path="/v1/member",service="gateway"} 1`)
	d.await("/metrics", `requests_total{code="404",path="other",service="gateway"} 1`)
	d.await("/metrics", `open_requests{service="gateway"} 0`)

	body, caller := io.Pipe()
	call := send(http.MethodPost, "/v1/drafts", body)
	fmt.Fprint(caller, `{"id": "last", "signers": ["alice"], "contract_version": 1, "method": "east/wallet.pay", `)
	stream := send(http.MethodGet, "/v1/changes/stream?ledger=east&from=now&timeout_ms=600000", nil)
	d.await("/metrics", `open_requests{service="gateway"} 2`)
	must(t, d.Process.Signal(syscall.SIGTERM))
	d.await("/health", "it is stopping")
	if status := <-stream; status != http.StatusOK && status != http.StatusServiceUnavailable {
		t.Error("the stream has ended with", status)
	}
	fmt.Fprint(caller, `"args": {"ledger": "west", "amount": 10}}`)
	caller.Close()
	if status := <-call; status != http.StatusOK {
		t.Error("the request that was under way has ended with", status)
	}
	must(t, d.Wait())
}

func TestAServiceLogsWhyItEndsAsJSON(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"gateway", "mirror --postgres postgres:///a", "port run east/core --postgres postgres:///b"} {
		ended := user{T: t}.try("%s --log-json --network %s", command, t.TempDir())
		var line struct{ Level, Cause string }
		err := json.Unmarshal([]byte(ended.stderr), &line)
		if err != nil || line.Level != "ERROR" || line.Cause == "" || ended.code == 0 {
			t.Errorf("%s exits with %d, and says %s", command, ended.code, ended.stderr)
		}
	}
}
