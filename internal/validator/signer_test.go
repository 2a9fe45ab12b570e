package validator_test

import (
	"crypto"
	"errors"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"harbourline.example/calltree/internal/protocol/certify"
)

// flakyKey is a key in an HSM that is failing over.
type flakyKey struct {
	crypto.Signer
	failing *atomic.Bool
}

func (k flakyKey) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	if k.failing.Load() {
		return nil, errors.New("the module is failing over")
	}
	return k.Signer.Sign(random, message, options)
}

func TestASignersErrorsCostOnlyThatSeatsVotes(t *testing.T) {
	eachEngine(t, func(c *cluster) {
		var failing atomic.Bool
		flaky := c.seats[5:]
		for _, v := range flaky {
			v.Keys.Node = flakyKey{v.Keys.Node, &failing}
		}
		c.start(c.seats...)
		c.ready(c.seats...)
		failing.Store(true)
		c.add(0)
		for _, v := range flaky {
			c.until(v.Name+" names the error", func() bool {
				select {
				case <-v.ended:
					c.t.Fatalf("%s has ended: %v", v.Name, v.err)
				default:
				}
				return strings.Contains(string(v.get("/health")), "its key fails to sign")
			})
		}
		failing.Store(false)
		c.stop(c.seats[3], c.seats[4])
		c.add(0) // The quorum now needs both.
	})
}

// lostKey is a flakyKey whose failures are for good.
type lostKey struct{ flakyKey }

func (k lostKey) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	signature, err := k.flakyKey.Sign(random, message, options)
	if err != nil {
		return nil, certify.ErrKeyLost
	}
	return signature, nil
}

func TestAValidatorWhoseKeyIsLostEndsSoThatItCanBeStartedAgain(t *testing.T) {
	eachEngine(t, func(c *cluster) {
		var failing atomic.Bool
		v := c.seats[6]
		v.Keys.Node = lostKey{flakyKey{v.Keys.Node, &failing}}
		c.start(c.seats...)
		c.ready(c.seats...)
		failing.Store(true)
		c.add(0)
		if err := v.wait(); err == nil || !strings.Contains(err.Error(), certify.ErrKeyLost.Error()) {
			c.t.Fatal("it has ended with", err)
		}
	})
}
