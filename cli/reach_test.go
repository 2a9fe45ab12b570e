package cli_test

import (
	"net"
	"path/filepath"
	"sync/atomic"
	"testing"

	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/internal/protocol/genesis"
	"harbourline.example/calltree/wire"
)

func TestWaitingForOneLedgersHealthLeavesTheOthersAlone(t *testing.T) {
	var ledgers []*wire.LedgerGenesis
	dials := map[string]*atomic.Int32{"east": {}, "west": {}}
	for name, count := range dials {
		set := certifytest.New(name, wire.Scheme_SCHEME_ED25519).Set
		for _, validator := range set.Validators {
			listener, err := (&net.ListenConfig{}).Listen(t.Context(), "tcp", "127.0.0.1:0")
			must(t, err)
			defer listener.Close()
			validator.ApiAddress = listener.Addr().String()
			go func() {
				for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
					count.Add(1)
					_ = conn.Close()
				}
			}()
		}
		ledgers = append(ledgers, &wire.LedgerGenesis{Validators: set, Engine: genesis.DefaultEngine})
	}
	alice := &wire.Member{Name: "alice", PublicKey: certifytest.Key("alice")[32:]}
	file, err := genesis.Assemble("pair", []*wire.Member{alice}, ledgers)
	must(t, err)
	dir := t.TempDir()
	write(t, filepath.Join(dir, "genesis.pb"), string(file.Bytes))
	user{T: t}.try("health east --wait 300ms --network %s", dir).exits(1).says("does not answer")
	if east, west := dials["east"].Load(), dials["west"].Load(); east == 0 || west > 0 {
		t.Errorf("it dialled east %d times, and west %d", east, west)
	}
}
