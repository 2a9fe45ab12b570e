package driver

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/validator/blockpath"
	"harbourline.example/calltree/wire"
)

// A key in an HSM fails now and then, as during a failover. That is treated like a slow answer: the thread that needs the
// signature asks again until it has it. So no vote or share is ever left out, and to the others the seat has only paused.
const firstSignRetry, lastSignRetry = 10 * time.Millisecond, 500 * time.Millisecond

// signerTrouble is why signatures are being waited for.
type signerTrouble struct {
	waiting atomic.Int32
	last    atomic.Pointer[error]
}

// SignerError returns the signer's last error while a signature is being waited for, and otherwise nil.
func (d *Driver) SignerError() error {
	if d.trouble.waiting.Load() == 0 {
		return nil
	}
	return *d.trouble.last.Load()
}

// insist returns an error only if the driver stops first, or if the key is lost. A new process may get that back.
func insist[T any](d *Driver, sign func() (T, error)) (T, error) {
	signed, err := sign()
	if err == nil {
		return signed, nil
	}
	d.trouble.last.Store(new(err))
	if d.trouble.waiting.Add(1) == 1 && d.config.Log != nil {
		d.config.Log.Warn("the key has failed to sign, so the validator waits for it", "error", err)
	}
	defer d.trouble.waiting.Add(-1)
	for wait := firstSignRetry; d.runtime.Sleep(d.ctx, wait, nil); wait = min(2*wait, lastSignRetry) {
		if signed, err = sign(); err == nil || errors.Is(err, certify.ErrKeyLost) {
			return signed, err
		}
		d.trouble.last.Store(new(err))
	}
	return signed, context.Cause(d.ctx)
}

// sign makes this validator's share of a block, and its clock reading.
func (d *Driver) sign(result *ledger.Result, signers *wire.ValidatorSet) (blockpath.Signed, error) {
	return insist(d, func() (blockpath.Signed, error) { return d.path.machine.Sign(result, signers) })
}

// engineKey returns the node key as the engine is to use it. One in memory cannot fail, and is quicker as it is.
func (d *Driver) engineKey() crypto.Signer {
	if _, inMemory := d.config.Keys.Node.(ed25519.PrivateKey); inMemory {
		return d.config.Keys.Node
	}
	return insistent{d.config.Keys.Node, d}
}

type insistent struct {
	crypto.Signer
	driver *Driver
}

func (k insistent) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	return insist(k.driver, func() ([]byte, error) { return k.Signer.Sign(random, message, options) })
}
