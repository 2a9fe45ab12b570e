package cli

import (
	"context"
	"crypto"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/ops/govern"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/wire"
)

// An offline machine cannot make the checks that need the ledger or its data. So an approver signs there only what has the
// fingerprint that its own operator's check has printed.

// seatSigner returns the key that approves for an operator's seat. The approver is nil if none was given.
func (s *session) seatSigner(
	ctx context.Context, motion *govern.Motion, node client.Signer, approver crypto.Signer,
) (client.Signer, error) {
	set := s.validatorsFor(ctx, motion, false)
	nodeKey, err := identity.PublicKey(node.Key)
	if err != nil {
		return node, err
	}
	seat := set.Seat(nodeKey)
	if approver == nil {
		if seat >= 0 && set.Validators[seat].HasApprover() {
			err = fmt.Errorf("%s has an approver, so its node key has no say: give --approver, or check the proposal with --dry-run "+
				"and take it to the approver's machine", node.Name)
		}
		return node, err
	}
	key, err := identity.PublicKey(approver)
	if err == nil && seat >= 0 && set.ApprovingSeat(key) != seat { // It may have been enrolled since the folder last looked.
		set = s.validatorsFor(ctx, motion, true)
		if set.Epoch >= motion.Epoch && set.ApprovingSeat(key) != set.Seat(nodeKey) {
			err = fmt.Errorf("the key %x is not the approver of %s in epoch %d, the latest that could be found", key, node.Name, set.Epoch)
		}
	}
	return client.Signer{Name: node.Name, Key: approver}, err
}

// approveOffline signs the cut in a file, or the proposals there that have some fingerprints.
func (s *session) approveOffline(
	ctx context.Context, path string, fingerprints []string, key crypto.Signer, shown *display,
) error {
	if len(fingerprints) == 0 {
		return usageError("give --fingerprint, as your own `approve --dry-run` or `recover` has printed it, or else --validator")
	}
	if _, err := cut.Read(path); err == nil {
		return durable.WhileLocked(ctx, path, func() error { return s.signCut(path, fingerprints, key, shown.asJSON) })
	}
	copies, err := s.loadMotions([]string{path})
	if err != nil {
		return err
	}
	var chosen []motionCopy
	for _, fingerprint := range fingerprints {
		i := slices.IndexFunc(copies, func(c motionCopy) bool { return isFingerprint(fingerprint, c.Digest()) })
		if i < 0 {
			return fmt.Errorf("%s has no proposal with the fingerprint %.80q, so nothing was signed", path, fingerprint)
		}
		chosen = append(chosen, copies[i])
	}
	shown.offline = true
	return s.approve(ctx, chosen, shown, client.Signer{Key: key})
}

func isFingerprint(text string, digest identity.Digest) bool {
	return strings.EqualFold(text, hex.EncodeToString(digest[:]))
}

func (s *session) signCut(path string, fingerprints []string, key crypto.Signer, asJSON bool) error {
	file, err := cut.Read(path)
	if err != nil {
		return err
	}
	ledger, err := s.ledgerOf(cut.Of(file).Ledger)
	if err != nil {
		return err
	}
	foundings := s.network.Foundings()
	first := foundings[slices.IndexFunc(foundings, func(l *wire.LedgerGenesis) bool { return l.Validators.Ledger == ledger })]
	draft, err := cut.Open(certify.NewVerifier(), s.network.Genesis.ID, first.Validators, file)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if len(fingerprints) > 1 || !isFingerprint(fingerprints[0], draft.Fingerprint()) {
		return fmt.Errorf("%s is not the cut with the fingerprint %.80q, so nothing was signed", path, strings.Join(fingerprints, ","))
	}
	if err := draft.Sign(key); err != nil {
		return err
	}
	if err := cut.Write(path, draft.File); err != nil {
		return err
	}
	if asJSON {
		return printJSON(s.out, map[string]any{"lacks_signatures": draft.Missing()})
	}
	_, err = fmt.Fprintln(s.out, plainLines(draft.Describe()))
	return err
}
