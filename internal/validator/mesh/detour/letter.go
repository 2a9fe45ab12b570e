package detour

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/internal/validator/mesh/meshpb"
)

// Each process draws an X25519 key, and signs it with its node key. That is its card. Two cards give one AES-GCM key for each
// direction, so letters cost no signature, and a node key in a hardware module is used only once.
const cardDomain, letterDomain = "calltree/v1/detour-card", "calltree/v1/detour-letter"

type stationery struct {
	private *ecdh.PrivateKey
	card    []byte
	// counter is the nonce of the last letter to anyone.
	counter uint64
}

// keys are shared with the process that has one card.
type keys struct {
	card    []byte
	speaks  uint32
	out, in cipher.AEAD
}

func (r *Router) cardDigest(of ID, card *meshpb.Card) identity.Digest {
	return identity.Hash(cardDomain, r.Consortium, []byte(of.Ledger), card.Key, binary.BigEndian.AppendUint32(nil, card.Format))
}

func (r *Router) signCard(random io.Reader) (err error) {
	var scalar [32]byte
	if _, err = io.ReadFull(random, scalar[:]); err != nil {
		return err
	}
	if r.private, err = ecdh.X25519().NewPrivateKey(scalar[:]); err != nil {
		return err
	}
	card := &meshpb.Card{Key: r.private.PublicKey().Bytes(), Format: r.Speaks}
	if card.Signature, err = identity.Sign(r.Key, r.cardDigest(r.Self, card)); err != nil {
		return fmt.Errorf("signing the key for detours: %w", err)
	}
	r.card = encode(card)
	return nil
}

func (k *keys) match(card []byte) bool { return k != nil && bytes.Equal(k.card, card) }

// checkCard returns nil unless the peer has signed the card. It may be that of a process which has ended.
func (r *Router) checkCard(p *peer, encoded []byte) *keys {
	card := new(meshpb.Card)
	if untrusted.Unmarshal(encoded, card) != nil || !bytes.Equal(card.GetSignature().GetPublicKey(), p.Key[:]) ||
		!r.Verify([]identity.Claim{{Digest: r.cardDigest(p.ID, card), Signature: card.Signature}})[0] {
		return nil
	}
	public, err := ecdh.X25519().NewPublicKey(card.Key)
	if err != nil {
		return nil
	}
	secret, err := r.private.ECDH(public)
	if err != nil {
		return nil
	}
	return &keys{card: encoded, speaks: card.Format, out: cipherFor(secret, r.Self, p.ID), in: cipherFor(secret, p.ID, r.Self)}
}

func cipherFor(secret []byte, from, to ID) cipher.AEAD {
	use := identity.Hash(letterDomain, []byte(from.Ledger), from.Key[:], []byte(to.Ledger), to.Key[:])
	return must(cipher.NewGCM(must(aes.NewCipher(must(hkdf.Key(sha256.New, secret, nil, string(use[:]), 32))))))
}

func nonceOf(counter uint64) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 4, 12), counter)
}

func (r *Router) seal(k *keys, letter *meshpb.Letter) *meshpb.Packet {
	r.counter++
	plain := must(proto.MarshalOptions{}.MarshalAppend(make([]byte, 0, proto.Size(letter)+k.out.Overhead()), letter))
	return &meshpb.Packet{Counter: r.counter, Letter: k.out.Seal(plain[:0], nonceOf(r.counter), plain, nil)}
}

// open returns nil unless the letter is as the holder of the card wrote it to this process. It overwrites the packet's.
func (k *keys) open(packet *meshpb.Packet) *meshpb.Letter {
	letter := new(meshpb.Letter)
	plain, err := k.in.Open(packet.Letter[:0], nonceOf(packet.Counter), packet.Letter, nil)
	if err != nil || untrusted.Unmarshal(plain, letter) != nil {
		return nil
	}
	return letter
}

func encode(message proto.Message) []byte { return must(proto.Marshal(message)) }

// must is for errors that only a wrong constant could cause.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
