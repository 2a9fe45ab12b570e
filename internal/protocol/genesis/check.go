package genesis

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// owners records who has each name, key and address, none of which may be shared.
type owners map[[2]string]string

func (o owners) claim(owner, what, value string) error {
	if first, taken := o[[2]string{what, value}]; taken {
		return fmt.Errorf("%s has the same %s as %s", owner, what, first)
	}
	o[[2]string{what, value}] = owner
	return nil
}

func check(founding *wire.Genesis) error {
	if len(founding.Ledgers) == 0 {
		return errors.New("a consortium needs at least one ledger")
	}
	taken := owners{}
	errs := []error{checkSizes(founding.Ledgers...), request.CheckName("consortium name", founding.Name),
		taken.checkMembers(founding.Members)}
	for _, ledger := range founding.Ledgers {
		if len(ledger.Members) > 0 {
			return errors.New("a founding ledger has members other than the consortium's")
		}
		errs = append(errs, taken.checkLedger(ledger))
	}
	return errors.Join(errs...)
}

// checkSizes refuses a ledger that is not seven among ledgers of which one begins in a format that knows no other size.
func checkSizes(ledgers ...*wire.LedgerGenesis) error {
	old := slices.IndexFunc(ledgers, func(l *wire.LedgerGenesis) bool { return !rule.AnySize.In(l.Format) })
	for _, ledger := range ledgers {
		if set := ledger.GetValidators(); old >= 0 && set.Seats() != limits.FixedSeats {
			return fmt.Errorf("ledger %q has %d validators, and needs %d, since %q begins in format %d", set.GetLedger(),
				set.Seats(), limits.FixedSeats, ledgers[old].GetValidators().GetLedger(), limits.SharedFormat)
		}
	}
	return nil
}

// CheckJoining checks the genesis of a ledger that joins later, but for its proofs of possession.
func CheckJoining(ledger *wire.LedgerGenesis) error {
	taken := owners{}
	return errors.Join(checkSizes(ledger), taken.checkMembers(ledger.Members), taken.checkLedger(ledger))
}

// CheckNames refuses a joining ledger that gives a founding member's name to another key. The other ledgers would
// reject whatever that key signs, so it is a mistake or an imposture.
func (f *File) CheckNames(joining *wire.LedgerGenesis) error {
	for _, member := range joining.Members {
		if slices.ContainsFunc(f.Members, func(founder *wire.Member) bool {
			return founder.Name == member.Name && !bytes.Equal(founder.PublicKey, member.PublicKey)
		}) {
			return fmt.Errorf("%s gives %s another key than the consortium's genesis does; if that member has changed its key, "+
				"leave it out of the plan and admit it by a proposal", joining.Validators.Ledger, member.Name)
		}
	}
	return nil
}

func (o owners) checkMembers(members []*wire.Member) error {
	if len(members) == 0 {
		return errors.New("there must be at least one member")
	}
	var errs []error
	for _, member := range members {
		who := fmt.Sprintf("member %q", member.Name)
		errs = append(errs, CheckMember(member), o.claim(who, "name", who), o.claim(who, "key", string(member.PublicKey)))
	}
	return errors.Join(errs...)
}

func (o owners) checkLedger(ledger *wire.LedgerGenesis) error {
	set := ledger.GetValidators()
	if err := request.CheckName("ledger name", set.GetLedger()); err != nil {
		return err
	}
	who := fmt.Sprintf("ledger %q", set.Ledger)
	if err := certify.CheckSize(set); err != nil {
		return err
	}
	switch {
	case ledger.Format != 0 && (ledger.Format <= limits.SharedFormat || ledger.Format > limits.Format):
		return fmt.Errorf("%s begins in format %d, and this program founds ledgers in formats %d to %d",
			who, ledger.Format, limits.SharedFormat, limits.Format)
	case set.Epoch != 0:
		return fmt.Errorf("%s begins with epoch %d, not 0", who, set.Epoch)
	case !slices.Contains(Engines, ledger.Engine):
		return fmt.Errorf("%s: engine %q is not one of %s", who, ledger.Engine, strings.Join(Engines, ", "))
	case len(ledger.StateHash) != 0 && len(ledger.StateHash) != sha256.Size:
		return fmt.Errorf("%s has a malformed state hash", who)
	case ledger.Limits.GetIdRetentionMs() < 0:
		return fmt.Errorf("%s has a negative id retention", who)
	}
	errs := []error{o.claim(who, "name", who)}
	for _, contract := range ledger.Contracts {
		who := fmt.Sprintf("contract %q of %s", contract.Name, who)
		errs = append(errs, request.CheckName("contract name", contract.Name), o.claim(who, "name", who))
	}
	for _, placement := range ledger.Sites {
		named := func(v *wire.Validator) bool { return v.Name == placement.Validator }
		if !rule.Sites.In(ledger.Format) || !slices.ContainsFunc(set.Validators, named) {
			return fmt.Errorf("%s cannot have a site for validator %.80q", who, placement.Validator)
		}
		errs = append(errs, request.CheckName("site", placement.Site), o.claim(who, "site for "+placement.Validator, who))
	}
	for seat, validator := range set.Validators {
		who := fmt.Sprintf("seat %d of %s", seat, who)
		errs = append(errs, checkReachable(validator),
			o.claim(who, "validator name", validator.Name),
			o.claim(who, "key", string(validator.NodeKey)), o.claim(who, "BLS key", string(validator.BlsKey)),
			o.claim(who, "address", validator.PeerAddress), o.claim(who, "address", validator.ApiAddress))
	}
	return errors.Join(errs...)
}

// CheckMember checks a member's name and key.
func CheckMember(member *wire.Member) error {
	if err := identity.CheckKey(member.PublicKey); err != nil {
		return fmt.Errorf("member %.80q: %w", member.Name, err)
	}
	if len(member.OldKey) > 0 {
		return fmt.Errorf("member %.80q has an old key, which only a proposal can give it", member.Name)
	}
	return request.CheckName("member name", member.Name)
}

// CheckValidator checks the name and addresses of a validator that is yet to be seated.
func CheckValidator(validator *wire.Validator) error {
	err := cmp.Or(checkReachable(validator), certify.CheckAddresses(validator))
	if err == nil && validator.PeerAddress == validator.ApiAddress {
		return fmt.Errorf("validator %q: peers and clients cannot share the address %s", validator.Name, validator.ApiAddress)
	}
	return err
}

// checkReachable leaves the spelling of hosts alone, since a consortium may be running with one that is misspelt.
func checkReachable(validator *wire.Validator) error {
	if err := request.CheckName("validator name", validator.Name); err != nil {
		return err
	}
	for _, address := range []string{validator.PeerAddress, validator.ApiAddress} {
		host, err := splitPort(address)
		if err == nil && (host == "" || net.ParseIP(host).IsUnspecified()) {
			err = fmt.Errorf("%q names no host that others can reach", address)
		}
		if err != nil {
			return fmt.Errorf("validator %q: %w", validator.Name, err)
		}
	}
	return nil
}

// SplitAddress checks that an address is host:port, and returns the host, which may be empty.
func SplitAddress(address string) (string, error) {
	if strings.ContainsFunc(address, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return "", fmt.Errorf("%+.80q is not host:port: it has a space, or a character that is not ASCII", address)
	}
	return splitPort(address)
}

func splitPort(address string) (string, error) {
	host, port, _ := net.SplitHostPort(address)
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
		return "", fmt.Errorf("%.80q is not host:port", address)
	}
	return host, nil
}

// Verify checks that the ledgers' validators have well-formed keys, and hold them.
func Verify(ledgers ...*wire.LedgerGenesis) error {
	verifier := certify.NewVerifier()
	for _, ledger := range ledgers {
		if err := certify.CheckSet(verifier, ledger.Validators); err != nil {
			return err
		}
	}
	return nil
}

// ParseScheme reads the name of a signature scheme. The empty name is the default.
func ParseScheme(name string) (wire.Scheme, error) {
	if name == "" {
		return DefaultScheme, nil
	}
	scheme := wire.Scheme(wire.Scheme_value["SCHEME_"+strings.ToUpper(name)])
	if scheme == wire.Scheme_SCHEME_UNSPECIFIED {
		return 0, fmt.Errorf("scheme %q is not one of bls, ed25519", name)
	}
	return scheme, nil
}

// SchemeName is the name that ParseScheme reads.
func SchemeName(scheme wire.Scheme) string {
	return strings.ToLower(strings.TrimPrefix(scheme.String(), "SCHEME_"))
}
