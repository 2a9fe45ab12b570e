package main

import (
	"crypto"
	"crypto/ed25519"
	"encoding/asn1"
	"errors"
	"io"
	"os"
	"sync"

	"github.com/miekg/pkcs11"
	"github.com/miekg/pkcs11/p11"
)

const mechanismEdDSA = 0x1057 // CKM_EDDSA

// login opens the first token, once. A p11.Session may be used from many goroutines.
var login = sync.OnceValues(func() (p11.Session, error) {
	module, err := p11.OpenModule(os.Getenv("PKCS11_MODULE"))
	if err != nil {
		return nil, err
	}
	slots, err := module.Slots()
	if err != nil || len(slots) == 0 {
		return nil, errors.Join(errors.New("found no token"), err)
	}
	session, err := slots[0].OpenWriteSession()
	if err != nil {
		return nil, err
	}
	return session, session.Login(os.Getenv("PKCS11_PIN"))
})

type tokenKey struct {
	private p11.Object
	public  ed25519.PublicKey
}

func openKey(label string) (crypto.Signer, error) {
	session, err := login()
	if err != nil {
		return nil, err
	}
	find := func(class uint) (p11.Object, error) {
		return session.FindObject([]*pkcs11.Attribute{
			pkcs11.NewAttribute(pkcs11.CKA_CLASS, class), pkcs11.NewAttribute(pkcs11.CKA_LABEL, label),
		})
	}
	private, privateErr := find(pkcs11.CKO_PRIVATE_KEY)
	public, publicErr := find(pkcs11.CKO_PUBLIC_KEY)
	if err := errors.Join(privateErr, publicErr); err != nil {
		return nil, err
	}
	encoded, err := public.Attribute(pkcs11.CKA_EC_POINT)
	if err != nil {
		return nil, err
	}
	var point []byte
	if _, err := asn1.Unmarshal(encoded, &point); err != nil || len(point) != ed25519.PublicKeySize {
		return nil, errors.New("it is not an Ed25519 key")
	}
	return tokenKey{private, point}, nil
}

func (k tokenKey) Public() crypto.PublicKey { return k.public }

func (k tokenKey) Sign(_ io.Reader, message []byte, _ crypto.SignerOpts) ([]byte, error) {
	return p11.PrivateKey(k.private).Sign(*pkcs11.NewMechanism(mechanismEdDSA, nil), message)
}

// Destroy is called when a validator has handed its seat over.
func (k tokenKey) Destroy() error { return k.private.Destroy() }
