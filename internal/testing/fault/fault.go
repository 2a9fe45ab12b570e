// Package fault describes what can be done to a devnet, as a workload line or a command gives it.
package fault

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/geography"
)

// Fault is something done to a running network. Its JSON form is that of a workload's fault line.
type Fault struct {
	Kind      string   `json:"fault,omitzero"`
	Ledger    string   `json:"ledger,omitzero"`
	Validator Target   `json:"validator,omitzero"`
	How       string   `json:"how,omitzero"`
	Ms        *float64 `json:"ms,omitzero"`
	Direction string   `json:"direction,omitzero"`
	Peer      string   `json:"peer,omitzero"`
	Between   string   `json:"between,omitzero"`
	Site      string   `json:"site,omitzero"`
	Percent   *float64 `json:"percent,omitzero"`
	Links     Links    `json:"links,omitzero"`
	*geography.Layout
}

// Target is the validator that a fault hits: a seat's number, Leader, All or Observers.
type Target string

// The targets that are not seats.
const (
	Leader Target = "leader"
	All    Target = "all"
	// Observers is all of a ledger's observers. All is only its seats.
	Observers Target = "observers"
)

// Seat is the target for one seat.
func Seat(seat int) Target { return Target(strconv.Itoa(seat)) }

// Seat returns the seat that the target names, if it names a fixed one.
func (t Target) Seat() (int, bool) {
	seat, err := strconv.Atoi(string(t))
	return seat, err == nil && seat >= 0 && seat < limits.MostSeats
}

func (t Target) isSeat() bool {
	seat, ok := t.Seat()
	return ok && t == Seat(seat)
}

// MarshalJSON writes a seat as a number.
func (t Target) MarshalJSON() ([]byte, error) {
	if seat, ok := t.Seat(); ok {
		return json.Marshal(seat)
	}
	return json.Marshal(string(t))
}

// UnmarshalJSON takes a string, or any other value as its text, which Check then judges.
func (t *Target) UnmarshalJSON(data []byte) error {
	if data[0] == '"' {
		return json.Unmarshal(data, (*string)(t))
	}
	*t = Target(data)
	return nil
}

// Kind describes one kind of fault.
type Kind struct {
	Effect string
	// Needs and Allows name the fields that a fault of this kind must and may have.
	Needs, Allows []string
	// Network is set if the fault needs Config.NetworkFaults.
	Network bool
	// WholeLedger is set if its target may be All.
	WholeLedger bool
	// SeatsOnly is set if its target may not be Observers.
	SeatsOnly bool
}

var oneValidator = []string{"ledger", "validator"}

// Kinds holds every kind of fault, by name.
var Kinds = map[string]Kind{
	"kill":     {Effect: "Kill a validator with SIGKILL", Needs: oneValidator, WholeLedger: true},
	"stop":     {Effect: "Stop a validator cleanly, with SIGTERM", Needs: oneValidator, WholeLedger: true},
	"pause":    {Effect: "Freeze a validator with SIGSTOP", Needs: oneValidator, WholeLedger: true},
	"restart":  {Effect: "Stop a validator cleanly, start it, and wait until it is ready", Needs: oneValidator, SeatsOnly: true},
	"throttle": {Effect: "Let a validator run for only 25 ms in every 100", Needs: oneValidator, WholeLedger: true},
	"sicken":   {Effect: "Stop a validator for 10 ms in every 20", Needs: oneValidator, WholeLedger: true},
	"slow-disk": {
		Effect: "Delay each sync of a Simplex validator's log", Needs: []string{"ledger", "validator", "ms"}, WholeLedger: true,
	},
	"wipe":      {Effect: "Kill a validator and delete its data, but not its keys", Needs: oneValidator},
	"rewind":    {Effect: "Kill a validator and put back the data of its last kill, or of the start", Needs: oneValidator},
	"lie":       {Effect: "Restart a validator as a liar", Needs: []string{"ledger", "validator", "how"}},
	"skew":      {Effect: "Set a validator's clock ahead, or behind", Needs: []string{"ledger", "validator", "ms"}},
	"rotate":    {Effect: "Give a seat to a new validator, with new keys and an empty disk", Needs: oneValidator, SeatsOnly: true},
	"upgrade":   {Effect: "Restart a validator on this release", Needs: oneValidator},
	"downgrade": {Effect: "Restart a validator on the release that --from names", Needs: oneValidator},
	"switch":    {Effect: "Have a ledger enact the newest format", Needs: []string{"ledger"}},
	"grow":      {Effect: "Add a seat to a ledger, for a new validator", Needs: []string{"ledger"}},
	"shrink":    {Effect: "Remove a validator with its seat, into which the last one moves", Needs: oneValidator},
	"cores":     {Effect: "Keep the running validators to a share of the cores", Needs: []string{"percent"}},
	"recover": {
		Effect: "Restore a ledger's killed, stopped, paused, slowed and lying validators, or one of them",
		Needs:  []string{"ledger"}, Allows: []string{"validator"},
	},
	"lose": {
		Effect: "Lose a share of the packets between a validator and the others",
		Needs:  []string{"ledger", "validator", "percent"}, Network: true, SeatsOnly: true,
	},
	"isolate": {
		Effect: "Silently drop a ledger's traffic with the other ledgers",
		Needs:  []string{"ledger"}, Allows: []string{"direction"}, Network: true,
	},
	"cut":    {Effect: "Silently drop the traffic between two ledgers", Needs: []string{"ledger", "peer"}, Network: true},
	"split":  {Effect: "Cut the lower half of a ledger's seats off from the rest", Needs: []string{"ledger"}, Network: true},
	"sever":  {Effect: "Cut one validator off from the other ledgers", Needs: oneValidator, Network: true, SeatsOnly: true},
	"detach": {Effect: "Cut a ledger's observers off from its seats", Needs: []string{"ledger"}, Network: true},
	"unlink": {Effect: "Cut single links, such as cash/0:cash/3,cash/0:fx/2", Needs: []string{"links"}, Network: true},
	"heal":   {Effect: "End every isolate, cut, split, sever, detach, unlink, lose and outage"},
	"delay": {
		Effect: "Delay the traffic between validators, each way",
		Needs:  []string{"ms"}, Allows: []string{"between"}, Network: true,
	},
	"sites":  {Effect: "Put the validators at distant sites", Needs: []string{"layout"}, Network: true},
	"outage": {Effect: "Cut a site off from the other sites and from clients", Needs: []string{"site"}, Network: true},
}

// PeerLies are the lies that a validator tells other validators too.
var PeerLies = []string{"equivocate", "forge", "censor", "garbage", "dawdle", "replay", "starve"}

// Lies are all the ways in which a validator can be made to lie.
var Lies = append(slices.Clip(PeerLies), "mislead")

const longestMs = 100 * 365 * 24 * 3600_000

// Choices returns the values that a field may have in a network of these ledgers, or nil if it may have any. A validator may
// also be any later seat that its ledger has.
func (k Kind) Choices(field string, ledgers []string) []string {
	switch field {
	case "ledger", "peer":
		return ledgers
	case "how":
		return Lies
	case "direction":
		return []string{"in", "out", "both"}
	case "between":
		return []string{"validators", "ledgers"}
	case "validator":
		var targets []string
		for seat := range limits.DefaultSeats {
			targets = append(targets, string(Seat(seat)))
		}
		if !k.SeatsOnly {
			targets = append(targets, string(Observers))
		}
		if k.WholeLedger {
			return append(targets, string(Leader), string(All))
		}
		return append(targets, string(Leader))
	}
	return nil
}

// Check reports what is wrong with a fault that is meant for a network of these ledgers.
func (f Fault) Check(ledgers []string) error {
	kind, ok := Kinds[f.Kind]
	if !ok {
		return fmt.Errorf("unknown fault %q: use one of %s", f.Kind, strings.Join(slices.Sorted(maps.Keys(Kinds)), ", "))
	}
	if f.Kind == "sites" {
		if err := cmp.Or(f.Layout, new(geography.Layout)).Fits(ledgers); err != nil {
			return fmt.Errorf("sites: %w", err)
		}
	}
	for _, field := range f.fields() {
		needed, choices := slices.Contains(kind.Needs, field.name), kind.Choices(field.name, ledgers)
		switch {
		case field.value == "" && needed:
			return fmt.Errorf("%s needs %q", f.Kind, field.name)
		case field.value == "":
		case !needed && !slices.Contains(kind.Allows, field.name):
			return fmt.Errorf("%s takes no %q", f.Kind, field.name)
		case field.name == "validator" && f.Validator.isSeat():
		case choices != nil && !slices.Contains(choices, field.value):
			return fmt.Errorf("%s: %s is %q, not one of %s", f.Kind, field.name, field.value, strings.Join(choices, ", "))
		}
	}
	switch {
	case f.Kind == "cut" && f.Peer == f.Ledger:
		return fmt.Errorf("cut needs two ledgers, and has %q twice", f.Ledger)
	case f.Ms != nil && (!(math.Abs(*f.Ms) <= longestMs) || f.Kind != "skew" && *f.Ms < 0):
		return fmt.Errorf("%s: ms is out of range: %v", f.Kind, *f.Ms)
	case f.Percent != nil && !(0 < *f.Percent && *f.Percent <= 100):
		return fmt.Errorf("%s: percent is %v, and must be over 0 and at most 100", f.Kind, *f.Percent)
	case f.Links != "":
		if _, err := f.Links.Parse(ledgers); err != nil {
			return fmt.Errorf("%s: %w", f.Kind, err)
		}
	}
	return nil
}

type field struct{ name, value string }

func (f Fault) fields() []field {
	layout := ""
	if f.Layout != nil {
		layout = cmp.Or(strings.Join(f.SiteNames(), ","), "none")
	}
	return []field{
		{"ledger", f.Ledger}, {"validator", string(f.Validator)}, {"how", f.How}, {"ms", numberText(f.Ms)},
		{"direction", f.Direction}, {"peer", f.Peer}, {"between", f.Between}, {"site", f.Site}, {"layout", layout},
		{"percent", numberText(f.Percent)}, {"links", string(f.Links)},
	}
}

func numberText(number *float64) string {
	if number == nil {
		return ""
	}
	return strconv.FormatFloat(*number, 'f', -1, 64)
}

// String gives the fault as the arguments of the command that applies it. Of a layout, it gives only the sites.
func (f Fault) String() string {
	words := []string{f.Kind}
	for _, field := range f.fields() {
		if field.value != "" {
			words = append(words, field.value)
		}
	}
	return strings.Join(words, " ")
}

// Duration is Ms as a duration.
func (f Fault) Duration() time.Duration { return time.Duration(*f.Ms * float64(time.Millisecond)) }

// Parse reads the fields of a fault from a command's arguments, those that its kind needs first, and checks it.
func Parse(kind string, args, ledgers []string) (Fault, error) {
	f := Fault{Kind: kind}
	texts := map[string]*string{
		"ledger": &f.Ledger, "validator": (*string)(&f.Validator), "how": &f.How,
		"direction": &f.Direction, "peer": &f.Peer, "between": &f.Between, "site": &f.Site, "links": (*string)(&f.Links),
	}
	fields := slices.Concat(Kinds[kind].Needs, Kinds[kind].Allows)
	if len(args) > len(fields) {
		return f, fmt.Errorf("%s takes at most %d arguments", kind, len(fields))
	}
	for i, arg := range args {
		var err error
		switch fields[i] {
		case "layout":
			f.Layout, err = parseLayout(arg, ledgers)
		case "ms":
			f.Ms, err = parseNumber(arg, "a number of milliseconds")
		case "percent":
			f.Percent, err = parseNumber(arg, "a percentage")
		default:
			*texts[fields[i]] = arg
		}
		if err != nil {
			return f, fmt.Errorf("%s: %w", kind, err)
		}
	}
	return f, f.Check(ledgers)
}

func parseNumber(text, meaning string) (*float64, error) {
	number, err := strconv.ParseFloat(text, 64)
	if err != nil {
		return nil, fmt.Errorf("%q is not %s", text, meaning)
	}
	return &number, nil
}

func parseLayout(text string, ledgers []string) (*geography.Layout, error) {
	if text == "four-sites" {
		return geography.FourSites(ledgers), nil
	}
	layout := new(geography.Layout)
	if err := json.Unmarshal([]byte(text), layout, json.RejectUnknownMembers(true)); err != nil {
		return nil, fmt.Errorf("the layout is neither four-sites nor a layout in JSON: %w", err)
	}
	return layout, nil
}
