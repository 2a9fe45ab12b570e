package config

import (
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/wire"
)

// An approver's folder has its key and its public file. With a genesis, it is a network folder too.
const (
	ApproverKeyFile    = "approver.key"
	ApproverPublicFile = "approver.json"
)

// NewApprover fills a folder, which must lie in no validator's.
func NewApprover(dir string, key Key) ([]byte, error) {
	public, err := identity.PublicKey(key.Signer)
	if err != nil {
		return nil, err
	}
	if len(public) != ed25519.PublicKeySize {
		return nil, errors.New("an approver needs an Ed25519 key")
	}
	if err := checkApart(dir); err != nil {
		return nil, err
	}
	if err := durable.MkdirAll(dir); err != nil {
		return nil, err
	}
	if err := key.write(filepath.Join(dir, ApproverKeyFile)); err != nil {
		return nil, err
	}
	return public, writeMessage(filepath.Join(dir, ApproverPublicFile), &wire.Approver{Key: public})
}

// checkApart is given a folder that may not exist yet, and follows the links in as much of its path as does.
func checkApart(dir string) error {
	for dir, _ = filepath.Abs(dir); dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if resolved, err := filepath.EvalSymlinks(dir); err == nil {
			dir = resolved
		}
		if _, err := os.Stat(filepath.Join(dir, ValidatorFile)); err == nil {
			return fmt.Errorf("%s is a validator's folder, and an approver's key must be kept apart from that", dir)
		}
	}
	return nil
}

// Approver reads the key in an approver's folder.
func (open Vault) Approver(dir string) (crypto.Signer, error) {
	if err := checkApart(dir); err != nil {
		return nil, err
	}
	return open.read(filepath.Join(dir, ApproverKeyFile))
}

// AttachedApprover returns the key that the public file in a validator's folder names. It is nil if that cannot be read.
func AttachedApprover(dir string) []byte {
	own, _ := ReadPublicValidator(filepath.Join(dir, PublicFile))
	return own.GetApproverKey()
}

// AttachApprover names the approver of a public file in that of the validator in a folder.
func AttachApprover(path, dir string) (*wire.Validator, error) {
	approver, own := new(wire.Approver), filepath.Join(dir, PublicFile)
	if err := readMessage(path, "an approver's public file", approver); err != nil {
		return nil, err
	}
	validator, site, err := ReadPlacedValidator(own)
	if err != nil {
		return nil, err
	}
	validator.ApproverKey = approver.Key
	if !validator.HasApprover() {
		return nil, fmt.Errorf("%s is not an approver's public file: it has no key", path)
	}
	if err := certify.CheckApprovers(&wire.ValidatorSet{Validators: []*wire.Validator{validator}}); err != nil {
		return nil, blame(path, err)
	}
	return validator, writePublicValidator(own, validator, site)
}
