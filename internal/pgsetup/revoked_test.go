package pgsetup

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
)

var longAgo, farAhead = time.Unix(1e9, 0), time.Date(9000, 1, 1, 0, 0, 0, 0, time.UTC)

// party has a certificate, whose serial number is also the seed of its key.
type party struct {
	*x509.Certificate
	key ed25519.PrivateKey
}

// certify makes a party that signs its own certificate if it has no issuer.
func certify(t *testing.T, serial byte, issuer *party) *party {
	p := &party{key: ed25519.NewKeyFromSeed(append(make([]byte, ed25519.SeedSize-1), serial)), Certificate: &x509.Certificate{
		SerialNumber: big.NewInt(int64(serial)), Subject: pkix.Name{CommonName: fmt.Sprint(serial)}, NotBefore: longAgo,
		NotAfter: farAhead, IsCA: true, BasicConstraintsValid: true,
	}}
	if issuer == nil {
		issuer = p
	}
	encoded, err := x509.CreateCertificate(nil, p.Certificate, issuer.Certificate, p.key.Public(), issuer.key)
	require.NoError(t, err)
	p.Certificate, err = x509.ParseCertificate(encoded)
	require.NoError(t, err)
	return p
}

// revokes returns a list of version 1.
func (p *party) revokes(t *testing.T, until time.Time, others ...*party) string {
	var signed list
	signed.SignatureAlgorithm.Algorithm = asn1.ObjectIdentifier{1, 3, 101, 112}
	said := &signed.TBSCertList
	said.Signature, said.Issuer = signed.SignatureAlgorithm, p.Subject.ToRDNSequence()
	said.ThisUpdate, said.NextUpdate = longAgo, until
	for _, other := range others {
		entry := pkix.RevokedCertificate{SerialNumber: other.SerialNumber, RevocationTime: longAgo}
		said.RevokedCertificates = append(said.RevokedCertificates, entry)
	}
	body, err := asn1.Marshal(*said)
	require.NoError(t, err)
	signed.SignatureValue = asn1.BitString{Bytes: ed25519.Sign(p.key, body), BitLength: 8 * ed25519.SignatureSize}
	whole, err := asn1.Marshal(signed)
	require.NoError(t, err)
	return string(pem.EncodeToMemory(&pem.Block{Type: "X509 CRL", Bytes: whole}))
}

func TestARevokedServerIsRefusedWhereverPsqlWouldFindTheList(t *testing.T) {
	home := t.TempDir()
	t.Setenv("HOME", home)
	write := func(name, text string) string {
		path := filepath.Join(home, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		return path
	}
	root := certify(t, 1, nil)
	branch := certify(t, 2, root)
	server := certify(t, 3, branch)
	trusted := write("root.crt", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Raw})))
	expect := func(settings, want string) {
		t.Helper()
		config, err := pgx.ParseConfig("host=one,two sslmode=verify-ca sslrootcert=" + trusted + " " + settings)
		require.NoError(t, err)
		Prepare(config)
		require.NotContains(t, fmt.Sprint(config.RuntimeParams), "sslcrl")
		for _, secure := range []*tls.Config{config.TLSConfig, config.Fallbacks[0].TLSConfig} {
			require.NotNil(t, secure.VerifyConnection)
			shown := []*x509.Certificate{server.Certificate, branch.Certificate}
			err := secure.VerifyConnection(tls.ConnectionState{PeerCertificates: shown})
			if !strings.Contains(fmt.Sprint(err), want) {
				t.Errorf("with %q, got %v, and want %q", settings, err, want)
			}
		}
	}
	clean := root.revokes(t, farAhead)
	revoked := clean + branch.revokes(t, farAhead, server)
	expect("", "<nil>")
	expect("sslcrl="+write("clean", clean+branch.revokes(t, farAhead)), "<nil>")
	expect("sslcrl="+write("revoked", revoked), "CN=3 has been revoked")
	expect("sslcrl="+write("higher", root.revokes(t, farAhead, branch)+branch.revokes(t, farAhead)), "CN=2 has been revoked")
	expect("sslcrl="+write("expired", clean+branch.revokes(t, longAgo)), "has expired")
	expect("sslcrl="+write("partial", clean), "CN=2 has revoked is missing")
	expect("sslcrl="+filepath.Join(home, "absent"), "no such file")
	expect("sslcrldir="+filepath.Dir(write("lists/0a1b2c3d.r0", revoked)), "has been revoked")
	write(".postgresql/root.crl", revoked)
	expect("", "has been revoked")
	t.Setenv("PGSSLCRL", filepath.Join(home, "clean"))
	expect("", "<nil>")
}

func TestARevocationCountsWhateverElseIsTrustedOrShown(t *testing.T) {
	line := []*party{certify(t, 1, nil)}
	for serial := range byte(3) {
		line = append(line, certify(t, 2+serial, line[serial]))
	}
	for revoked := range line { // The root stands for none.
		var lists string
		for i, issuer := range line[:3] {
			var named []*party
			if i+1 == revoked {
				named = line[revoked : revoked+1]
			}
			lists += issuer.revokes(t, farAhead, named...)
		}
		where := revocations{file: filepath.Join(t.TempDir(), "lists")}
		require.NoError(t, os.WriteFile(where.file, []byte(lists), 0o600))
		for trusted := 1; trusted < 16; trusted += 2 {
			roots, shown := x509.NewCertPool(), []*x509.Certificate{line[3].Certificate}
			for i, p := range line {
				if trusted>>i&1 == 1 {
					roots.AddCert(p.Certificate)
				} else if i < 3 {
					shown = append(shown, p.Certificate)
				}
			}
			if err := where.check(shown, roots); revoked == 0 {
				require.NoError(t, err, "trusting %04b", trusted)
			} else {
				require.ErrorContains(t, err, fmt.Sprintf("CN=%d has been revoked", revoked+1), "trusting %04b", trusted)
			}
		}
	}
}
