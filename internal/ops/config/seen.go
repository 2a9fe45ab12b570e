package config

import (
	"errors"
	"path/filepath"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/wire"
)

// SeenFolder has NAME.json, the latest certificate, for each ledger that has answered a command.
const SeenFolder = "seen"

func (n *Network) seenFile(ledger string) string {
	return filepath.Join(n.Dir, SeenFolder, ledger+".json")
}

// seenOf returns nil for a file that cannot be read, which the next certificate replaces.
func (n *Network) seenOf(ledger string) *wire.Certificate {
	certificate := new(wire.Certificate)
	if readMessage(n.seenFile(ledger), "a certificate", certificate) != nil {
		return nil
	}
	return certificate
}

// Seen returns the certificates that earlier commands have saved, by ledger. They have not been checked.
func (n *Network) Seen() map[string]*wire.Certificate {
	seen := map[string]*wire.Certificate{}
	for _, ledger := range n.Ledgers() {
		if certificate := n.seenOf(ledger); certificate != nil {
			seen[ledger] = certificate
		}
	}
	return seen
}

// RememberSeen saves the certificates that have changed, unless another command has saved a higher one meanwhile.
func (n *Network) RememberSeen(before, now map[string]*wire.Certificate) (err error) {
	for ledger, certificate := range now {
		if proto.Equal(certificate, before[ledger]) {
			continue
		}
		if saved := n.seenOf(ledger); proto.Equal(saved, before[ledger]) || certify.Later(saved, certificate) == certificate {
			err = errors.Join(err, saveSeen(n.seenFile(ledger), certificate))
		}
	}
	return err
}

func saveSeen(path string, certificate *wire.Certificate) error {
	text, err := protojson.Marshal(certificate)
	if err = errors.Join(err, durable.MkdirShared(filepath.Dir(path))); err != nil {
		return err
	}
	return durable.ReplacePublic(path, text)
}
