package ledger_test

import (
	"cmp"
	"encoding/gob"
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"os"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/contract"
	starlark "harbourline.example/calltree/contract/script"
	"harbourline.example/calltree/harbourline"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/fixture"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// releasedLog is one ledger's life under a release, as testdata/released/record.sh wrote it down.
type releasedLog struct {
	Genesis, Ledger []byte
	State           testbed.Store
	Scripts         simulated
	Payloads        [][]byte
	// Headers has the checksum of each block's header.
	Headers []uint32
	// Saved has the checksum of each checkpoint, by height. The logs before format 4 lack it.
	Saved map[int]uint32
	// Cuts has the heights whose payload is the file of a cut.
	Cuts map[int]bool
}

// A failure means that a rule has changed for a format that is released. The logs are never recorded again: the change
// belongs behind a name in package rule.
func TestFormat2LogsReplayToTheirHeaders(t *testing.T) { replayReleased(t, "format2") }
func TestFormat3LogsReplayToTheirHeaders(t *testing.T) { replayReleased(t, "format3") }
func TestFormat4LogsReplayToTheirHeaders(t *testing.T) { replayReleased(t, "format4") }
func TestFormat5LogsReplayToTheirHeaders(t *testing.T) { replayReleased(t, "format5") }
func TestFormat6LogsReplayToTheirHeaders(t *testing.T) { replayReleased(t, "format6") }
func TestFormat7LogsReplayToTheirHeaders(t *testing.T) { replayReleased(t, "format7") }

var releasedFolder = flag.String("released", "",
	"replay the logs in this folder, which record.sh has filled, in place of the samples")

func replayReleased(t *testing.T, format string) {
	t.Parallel()
	logs := os.DirFS(*releasedFolder)
	if *releasedFolder == "" {
		logs = os.DirFS(fixture.Unpack(t, "testdata/released/"+format+".tar.zst"))
	}
	names := must(fs.Glob(logs, "*"))
	if len(names) == 0 {
		t.Fatal("there are no logs")
	}
	for _, name := range names {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			file, log := must(logs.Open(name)), &releasedLog{State: testbed.Store{}}
			must(0, errors.Join(gob.NewDecoder(file).Decode(log), file.Close()))
			log.replay(t, len(log.Payloads))
			log.replay(t, 7)
		})
	}
}

func (log *releasedLog) replay(t *testing.T, restartEvery int) {
	config := ledger.Config{
		Consortium: testbed.Consortium, Genesis: &wire.Genesis{}, Ledger: &wire.LedgerGenesis{}, Store: maps.Clone(log.State),
		Verifier: testbed.Verifier{}, Contracts: harbourline.Contracts(),
		Compile: starlark.Compile,
	}
	must(0, errors.Join(proto.Unmarshal(log.Genesis, config.Genesis), proto.Unmarshal(log.Ledger, config.Ledger)))
	if log.Scripts != nil {
		config.Verifier = simulatedVerifier{}
	}
	for version := 1; version <= 2; version++ {
		config.Contracts = append(config.Contracts,
			contract.Definition{Name: "s", Version: uint32(version), Program: script{version}},
			contract.Definition{Name: "script", Version: uint32(version), Program: log.Scripts})
	}
	config.Contracts = append(config.Contracts,
		contract.Definition{Name: "deal", Version: 1, Program: log.Scripts},
		contract.Definition{Name: "relay", Version: 1, Program: routed{}})
	l, err := ledger.New(config)
	if err != nil {
		t.Fatal(err)
	}
	execute := func(height int, payload []byte) (*ledger.Result, error) {
		if file := new(wire.Succession); log.Cuts[height] {
			must(0, proto.Unmarshal(payload, file))
			return l.EnterCut(file)
		}
		return l.Execute(ledger.Decode(testbed.Consortium, config.Ledger.Validators.Ledger, payload, config.Verifier))
	}
	for i, payload := range log.Payloads {
		result, err := execute(i+1, payload)
		if err != nil {
			t.Fatalf("block %d: %v", i+1, err)
		}
		if crc32.ChecksumIEEE(result.HeaderBytes) != log.Headers[i] {
			var leaves []string
			for _, leaf := range result.Leaves {
				leaves = append(leaves, fmt.Sprintf("%.300v", leaf.Leaf))
			}
			t.Fatalf("with a restart every %d blocks, block %d has another header than it had. Its leaves are now:\n%.3000s",
				restartEvery, i+1, strings.Join(leaves, "\n"))
		}
		// Validators of both releases vouch for one snapshot, and either must be able to open the other's.
		if sum, due := log.Saved[i+1]; log.Saved != nil && (due != result.Checkpoint || due && crc32.ChecksumIEEE(l.Save()) != sum) {
			t.Fatalf("with a restart every %d blocks, block %d has another checkpoint than it had", restartEvery, i+1)
		}
		if (i+1)%restartEvery == 0 {
			l = must(ledger.Restore(config, l.Save()))
		}
	}
}

// simulatedVerifier is the verifier that the simulators of both releases had.
type simulatedVerifier struct{ testbed.Verifier }

func (simulatedVerifier) Validator(v *wire.Validator) error {
	if len(v.GetBlsKey())+len(v.GetBlsPossession()) > 0 || len(v.GetNodeKey()) != 32 {
		return errors.New("these are not stand-in keys")
	}
	return request.CheckName("validator", v.Name)
}

// routed is the contract that the search for settlements had. Its argument lists routes, such as "a>b c".
type routed struct{ simulated }

func (r routed) Method(string) contract.Handler { return r }
func (routed) MayRead(_, _ string) bool         { return false }

func (routed) Run(host contract.Host, args []byte) []byte {
	host.Add("runs", 1)
	for route := range strings.FieldsSeq(string(args)) {
		next, rest, _ := strings.Cut(route, ">")
		host.Wait(host.Start(next+"/relay.run", []byte(rest)))
	}
	return []byte("{}")
}

// simulated is the contract that the simulators of both releases had. A call's argument names the steps that it takes.
type simulated map[string][]struct {
	Operation  uint8
	Key, Child string
	Amount     int64
	Index      int
}

func (s simulated) Method(string) contract.Handler { return s }
func (simulated) MayRead(_, _ string) bool         { return true }
func (simulated) Allows(contract.Host) bool        { return true }

var simulatedVerbs = strings.Fields(`get update peek put delete scan open balance - add emit start wait forward reject panic
	append ask pass`)

func (s simulated) Run(host contract.Host, args []byte) []byte {
	path, digest := strings.Trim(string(args), `"`), uint32(0)
	result := func() []byte { return fmt.Appendf(nil, `{"%s":"%x"}`, path, digest) }
	steps, found := s[path]
	if !found {
		host.Reject("scripted", "there is no such script")
	}
	for _, step := range steps {
		var answer string
		switch verb := simulatedVerbs[step.Operation]; verb {
		case "get":
			answer = string(host.Get(step.Key, contract.Shared))
		case "update":
			answer = string(host.Get(step.Key, contract.ForUpdate))
		case "peek":
			answer = string(host.Get(step.Key, contract.Unlocked))
		case "put":
			answer = fmt.Sprintf(`"%s@%d/%x"`, path, host.TimeMs(), digest)
			host.Put(step.Key, []byte(answer))
		case "delete":
			host.Delete(step.Key)
		case "scan":
			for _, entry := range host.Scan(step.Key, "", 3) {
				answer += entry.Key + "=" + string(entry.Value) + " "
			}
		case "open":
			answer = strconv.FormatBool(host.Open(step.Key))
		case "balance":
			if amount, found := host.Balance(step.Key); found {
				answer = strconv.FormatInt(amount, 10)
			}
		case "add":
			host.Add(step.Key, step.Amount)
		case "append":
			answer = strconv.Quote(host.ID())
			host.(contract.Appender).Append("log", []byte(answer))
		case "ask":
			answer = string(host.(contract.Asker).Ask([]byte(cmp.Or(step.Key, fmt.Sprint(host.ID(), "@", host.TimeMs())))))
		case "pass":
		case "emit":
			host.Emit("ran", fmt.Appendf(nil, `"%d %s"`, host.TimeMs(), path))
		case "start":
			host.Start(step.Key, []byte(`"`+step.Child+`"`))
		case "wait":
			answer = string(host.Wait(step.Index))
		case "forward":
			host.Forward(step.Key, []byte(`"`+step.Child+`"`), result())
			return nil
		case "reject":
			host.Reject("scripted", "the script says so")
		default:
			panic("the script says so")
		}
		digest = crc32.Update(digest, crc32.IEEETable, []byte(answer+";"))
	}
	return result()
}
