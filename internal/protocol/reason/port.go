package reason

import "slices"

// Why a port has refused a tree. The first detail of each is the port, as ledger/port.
var (
	PortSilent      = define("port_silent", "the outside system behind port %s does not answer")
	PortClosed      = define("port_closed", "governance has closed port %s")
	PortStopped     = define("port_stopped", "port %s takes no deals until its audit reconciles")
	PortSuspended   = define("port_suspended", "a cut has lost a change to port %s, so it is off until its terms are proposed again")
	PortLeftOut     = define("port_left_out", "port %s does not vouch for this asset, which is retired or cannot be audited")
	PortNeedsFormat = define("port_needs_format", "port %s can be used only if every ledger on the way from the root has format 7")
	PortFull        = define("port_full", "port %s has as many orders as it can carry")
	PortPaid        = define("port_paid", "port %s has carried out this call once, in a block that a cut has lost, so it is split")
	PortMayHavePaid = define("port_may_have_paid",
		"port %s may have carried out this call in a block that a cut has lost: keep its id until that is known")
	PortBusy = define("port_busy", "the outside system behind port %s cannot grant this now")
)

// IDAhead is why a root does not yet commit a deal that has placed orders.
var IDAhead = define("id_ahead",
	"ledger %s pays through no port before the date of a call's UUIDv7, which is %s ms ahead: check the clock that made it")

// PeerMayHavePaid is why a root does not decide a call after its cut or its founding.
var PeerMayHavePaid = define("peer_may_have_paid",
	"ledger %s or one of its ports may have carried out this call in a lost block: keep its id until that is known")

// PortMayBeLost is why a root does not reject a call for something that is missing. Its detail is the text of that rejection.
var PortMayBeLost = define("port_may_be_lost",
	"%s, but lost blocks may have had that, and paid this call through a port: keep its id until operators have put it back")

// PortIsLost is why a root decides no old call while a deposit shows that its cut has lost the opening of a port.
var PortIsLost = define("port_is_lost",
	"a cut has lost a port of ledger %s, which may have paid this call: keep its id until operators have opened that port again")

// IsOfPort reports whether a refusal is a port's, and says nothing of that port's ledger.
func (c Cause) IsOfPort() bool {
	return slices.Contains([]Cause{
		PortSilent, PortClosed, PortStopped, PortSuspended, PortLeftOut, PortNeedsFormat, PortFull, PortBusy, PortPaid,
		PortMayHavePaid,
	}, c)
}

// Why a port could not be used.
var (
	NoPort           = define("no_port", "ledger %s has no port %s")
	TermsTooLarge    = define("terms_too_large", "the terms of an order are larger than %s bytes")
	TooManyAsks      = define("too_many_asks", "the tree has placed more than %s orders through ports")
	BadPortResult    = define("bad_port_result", "the result from the outside system behind port %s is not JSON")
	BadPortArgs      = define("bad_port_args", "the arguments for port %s are not JSON")
	NotAWitness      = define("not_a_witness", "%s is not a witness of port %s")
	ReportOfOtherCut = define("report_of_other_cut",
		"the report was not signed under the latest cut of ledger %s: its witness must accept that cut")
	TooManyReports = define("too_many_reports", "a block takes only %s reports from one witness of a port")
)

// Why a proposal about a port was refused.
var (
	BadWitnesses  = define("bad_witnesses", "a port needs from 1 to %s different witnesses")
	BadCallers    = define("bad_callers", "a port can have %s callers, each a member's name or ledger/contract")
	BadPlace      = define("bad_place", "a port's place has at most %s bytes, and one that checks certificates needs a place")
	BadPortLimits = define("bad_port_limits", "a port's patience is from %s to %s ms, and it can have at most %s open orders")
	BadDryResult  = define("bad_dry_result",
		"a port's result for dry runs has at most %s bytes, and is JSON if the port has callers")
	BadRepair = define("bad_repair",
		"a repair names each id once, and can order tries, confirms, cancels and one instruction, with terms of at most %s bytes")
	OrderNotForgotten = define("order_not_forgotten", "order %s is not one that a cut has lost, or has been entered already")
	NothingLostByCut  = define("nothing_lost_by_cut", "ledger %s has had no cut, so its ports have paid no deal that it has lost")
	TooManyPorts      = define("too_many_ports", "a ledger can have %s ports")
	PortOrContract    = define("port_or_contract",
		"%s can be a contract or a port with callers, and cannot change from one to the other")
	PortInUse    = define("port_in_use", "port %s has been used, so its place and whether it checks certificates are fixed")
	PortNeedsBLS = define("port_needs_bls", "the outside system behind port %s can check only BLS certificates")
	OrderInUse   = define("order_in_use", "order %s is still in use, or its id has yet to be drawn")
	OrderNotOwed = define("order_not_owed", "order %s is neither booked, nor an open ending, instruction or split")
)
