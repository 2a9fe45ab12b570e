package cli_test

import (
	"bufio"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"harbourline.example/calltree/internal/protocol/genesis"
)

// startLogging starts a command, and returns once it has written a line with some text into a pipe.
func startLogging(t *testing.T, text string, command *exec.Cmd) (reader, writer *os.File) {
	reader, writer, err := os.Pipe()
	must(t, err)
	command.Stdout, command.Stderr = writer, writer
	_, err = command.StdinPipe()
	must(t, err)
	must(t, command.Start())
	t.Cleanup(func() { _, _, _ = command.Process.Kill(), reader.Close(), writer.Close() })
	must(t, reader.SetReadDeadline(time.Now().Add(patience)))
	for lines := bufio.NewScanner(reader); lines.Scan(); {
		if strings.Contains(lines.Text(), text) {
			return reader, writer
		}
	}
	t.Fatalf("%v did not say %q", command.Args, text)
	return nil, nil
}

func TestAValidatorOutlastsItsTerminalAndItsLogsReader(t *testing.T) {
	c := found(t, genesis.DefaultEngine)
	validator := exec.Command(os.Args[0], "validator", c.path("east0"))
	reader, _ := startLogging(t, `"starting"`, validator)
	must(t, reader.Close())
	must(t, validator.Process.Signal(syscall.SIGHUP))
	c.start(seats("east")[1:]...)
	c.auditor.run("health --wait 30s")
	c.kill("east1") // That is something to log.
	c.auditor.await("6/7", "health")
	must(t, validator.Process.Signal(syscall.SIGTERM))
	must(t, validator.Wait())
}

func TestAValidatorWhoseLogIsBlockedStillStops(t *testing.T) {
	t.Parallel()
	c := found(t, genesis.DefaultEngine)
	validator := exec.Command(os.Args[0], "validator", c.path("east0"))
	_, writer := startLogging(t, `"starting"`, validator)
	go func() { _, _ = writer.Write(make([]byte, 1<<20)) }()
	c.start(seats("east")[1:]...)
	c.auditor.await("/7", "health")
	c.kill(seats("east")[1:]...)
	time.Sleep(5 * time.Second) // It warns of the links that it has lost.
	must(t, validator.Process.Signal(syscall.SIGTERM))
	killer := time.AfterFunc(time.Minute, func() { _ = validator.Process.Kill() })
	if _ = validator.Wait(); !killer.Stop() {
		t.Error("it ran on for a minute")
	}
}

func TestNohupProtectsACommand(t *testing.T) {
	c := found(t, genesis.DefaultEngine)
	gateway := exec.Command("nohup", os.Args[0], "gateway", "--as", "alice", "--listen", "127.0.0.1:0", "-n", c.path("alice"))
	startLogging(t, "127.0.0.1", gateway)
	must(t, gateway.Process.Signal(syscall.SIGHUP))
	killer := time.AfterFunc(2*time.Second, func() { _ = gateway.Process.Kill() })
	if _ = gateway.Wait(); killer.Stop() {
		t.Error("a hang-up has ended it")
	}
}
